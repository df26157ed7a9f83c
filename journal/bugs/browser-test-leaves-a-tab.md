# A browser test left a tab behind, and counted on a notary that never pauses

**Found by** CI, once, in "a new ask ends the tab while an early handshake is still open". Its record names the test and not the error, so we
looked for every way in which it can fail, and found two. Both are the test's.

1. **On two busy cores, 1 run of 9.** The test waited for the old tab to end, and then closed all tabs. The new ask's tab opens only after that, so
   it could stay. The test then took it for the next ask's, which ended it. Now the test waits for that tab before it closes them.
2. **With random pauses of up to 1.5 s, 2 runs of 39.** A notary that is silent for a second in a handshake rightly costs the login a session, whose
   request the bank never sees. The test demanded exactly two requests. Now no login may get more, and one of three logins must get exactly two.

**What failed.** We first judged the login's stored count, and asked only for two handshakes. A model that checked the change showed that a login
with no request at all would then pass, and proposed the present form.

**Cost.** None to the product.
