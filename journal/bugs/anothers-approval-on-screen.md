# A link said "Your loan is approved" with another applicant's decision

**Found by** a model that tested the example marketplace.

**How it showed.** Ann shared on a computer while the back end was away, and closed the tab. Bob opened his own link there, and read her approval as his.

**Cause.** A page emptied the browser's outbox, and showed the last upload's answer, whoever's proof that was.

**Fix.** Emptying the outbox gives no decision. Each stored proof names its owner, a link or a hash of the customer. A page says "Sending" only for its own, and then asks the back end about its own application. Others' proofs go in the background, so a back end that keeps failing no longer disables the form for five minutes.

**Wrong guess.** At first one failed question passed for "no decision", as a model that tested the fix found. The page now asks until it is answered.

**Test.** `web/test/applications.test.ts`: "another applicant's unsent proof is delivered, and its decision isn't shown".
