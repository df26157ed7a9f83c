# The example dropped a shared proof, and its screens hid causes

**Found by** a model that used the example as a borrower and an officer, and one that read it.

| How it showed | Cause | Fix |
|---|---|---|
| A reload during the upload, or an empty `trust.json`, lost the proof | The page had the only copy in memory, and took a 500 as final | The browser stores it until an answer below 500 comes |
| No card after a lost reply, if the cookie was gone | The page asked for the customer's outcome | It asks for the application's |
| A second tab's application waited for ever | Nothing ended it | The tabs tell each other, the ask is withdrawn, and the officer sees "Closed" |
| A name of spaces gave "Something went wrong on our side" | Every refusal had one card | The page shows the back end's words |
| The second of two officers got a bare page | | The list, with what was decided |
| An officer's decision erased why it was referred | One field held both | The referral has its own |

**Tests.** "a decision keeps why it was referred…" in `decisions.test.ts`; the phone's journey, the double click and the repeated upload in `ledgerlight.test.ts`.
