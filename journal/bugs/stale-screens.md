# Screens that stopped listening, or said the wrong thing

**Found by** a model that used the example, the fleet's page and the lender's page in browsers.

| How it showed | Cause | Fix |
|---|---|---|
| The computer never showed the officer's decision | It asked only while it showed the code | It asks while anyone else has the next step |
| The phone called the link dead while the loan was approved | It stopped asking at the link's end | It goes on |
| A double tap spent two guesses at the code | The form kept its text | It is emptied at the first tap |
| After a reload, a decline stood under another name | The form began anew | It holds the latest application, and only that one's decline shows |
| A computer was sent to a computer, and a phone to "your phone" | One text for both | One for each |
| The fleet's page didn't come back after its server had | A failed reload leaves the browser's error page | A script fetches the next page |
| Scrolled down, it went blank when it was out of date | The warning stayed at the top of the page | It stays in view |
| On the lender's page, a PDF that was chosen as the proof held back the next verdict | Any unknown file might be a list of revocations | A PDF is known to be none |
| A second tab stayed green for 15 s after a revocation was added | It looked only at its next check | Tabs tell each other |

**Tests.** `web/test/applications.test.ts`, `fleet-page.test.ts` and `lender.test.ts`.
