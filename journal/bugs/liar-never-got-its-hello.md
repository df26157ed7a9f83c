# A test of a lying notary failed on a busy machine

**Found by** a run of the tests at a load average of 150. `a_notary_cannot_talk_the_borrower_out_of_trying_another` counted no hello
at its liar, though the proof was made.

**Cause.** By reading, the test's own. A notary that is slow to greet seems far away, so the borrower rightly dials the one that it names and
takes that. The test assumed that the liar comes first.

**Fix.** The borrower runs on a stopped clock, so no greeting is slow. The lies and the assertions are the same. The command and
`verify` then run against the same liar, who may get at most one hello.
