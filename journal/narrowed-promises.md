# Promises that were narrowed or given up

## In 0.6.0

A model that compared the documents of 0.5.0 and 0.6.0 found these. None had been recorded here.

| What changed | Commit | Today |
|---|---|---|
| After three failing records, the promises said that "a few other faults" can end in `BROKEN`, and a restore became a way to lose a POST | db004548 | Both stand. The faults are a drain after a restore, a slow disk and a wrong link rate |
| Saved attestations gained "unless every disk was lost", with 5 s of entries allowed, and released shares an excuse for those commitments | fb3165c6 | It stands, though the brief has no such exception |
| The promise of goodput three times gained an exception for a wrong `bandwidth_mbit` | 7921f48c, 730154b2, aac47a3a | 930543b7 took it out. The promise is whole, and is [missed on narrow links](link-ceiling.md) |
| Two false verdicts under `--url` became assumptions: a page sent unasked, and JSON Lines that are cut | 08ba1d2a | The second is fixed. The first is a known issue with its test again |
| New assumptions: officers accept only harmless changes, the author knows a page's size, a `unique` link is right, and an open template's unread parts don't matter | d0fd582a, bc1520e4, 08ba1d2a | A draft now tests the page's size, and no amendment covers a change in rows. The rest are known issues |
| Known issues were moved into the assumptions, and one was dropped, to keep the list near 25 rows | a2af4b76, 24a9ac25, a36f577a | [The list](../docs/known-issues.md) has them again, and has no limit |
| Limits that a review showed were written down and not closed: tables and series, the archive's store, repeated payments, and cut heads | bfb6fb6a, eede1b85, 43062ad5, 0b4048ad | Each is fixed in part, and its rest is a known issue |
| A restart lists every file; a failure's report tells whose an entry is; a harmless cookie needn't have 128 bits | f3847d98, 6179c489, 1299a66f | They stand |

## In 0.5.0

These sentences of f39dc2b0 promised more than any release has kept. [Security](../docs/security.md) and [the promises](../docs/spec/promises.md) have today's words.

| Promise | Its limit | Why |
|---|---|---|
| No lender accepts a request that the bank didn't get | The bank must send no acceptable page unasked | TLS gives no sign that a request arrived |
| The log comes back by itself unless a seat was emptied | It also waits for a dead or damaged seat, and stops after a rollback of every holder | Going on could lose an entry or fork the log |
| Restarting a notary or relay loses no proof | It must drain first, as it does at SIGTERM | A session's keys are only in memory, so that it can't be run twice |
| A session gets one commitment | That rests on the notary alone if the session is dated outside a declared loss | The log can't know of a session that it has lost |
| Every correct proof verifies, and no altered one | An old proof may fail a newer check, and one before format 4 verifies with another receipt for its entry | The checks close false verdicts, and the old formats don't bind their receipt |
| Decoding the protocol's code is hard | That must hold after a notary has tested guesses in set-ups that failed | Those set-ups aren't counted |

One was given up for a safer one: a capture was written only on request, and is now also kept if a POST gives no proof, since that POST can't be sent again.

## Between 0.4.0 and f39dc2b0

The last two were for speed and the format, and the others for safety.

| Before | Now | Why |
|---|---|---|
| The log resumed by itself after any power cut | It waits for a dead, empty or damaged seat, or for `log declare-gone` | That seat may hold an entry's only copy |
| A notary or relay wrote no file | It saves the public proof of a restore or a change of seats | After a restart it would follow the earlier history |
| Two releases worked together | 0.4.0 can't read receipts after a restore or `log declare-gone` | Each history has its own origin, so that none signs two trees |
| Only a secret with a known name lost its failover | Any short hidden value does | A PIN can have any name, and each session gives a notary a guess |
| Every stored proof stayed valid | Some are only genuine | They could say what wasn't true |
| A session had 10 s from its commitment | TLS 1.3 has 11 | The proof of the server's key moved there. The log still has 10 |
| Two notaries had to collude on one request | Two must still collude, on any pages | Each set of pages is proved apart |
