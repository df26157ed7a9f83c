# The app said "Trying again" without end once the phone had ended the marketplace's page

**Found by** a model that tested the phone package.

**Cause.** That WebView was the only one with no handler for the end of its process, so the app went on injecting the proof into a dead page.

**Fix.** Every WebView is made by one component, which demands that handler. The marketplace's is loaded anew. The check goes on, since ending it could waste a POST. The new page isn't waiting for that ask, so the app keeps the proof, and tells the borrower to press the marketplace's button again.

**Wrong guess.** The notice first said that the marketplace hadn't got the details. A model that tested the fix saw it above an approved loan, since the page's own outbox had delivered them. The app can't know, so it no longer says.

**Tests.** `web/phone/test/story.ts`: "a shared proof is decided though the phone ends the marketplace's page".
