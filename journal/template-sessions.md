# Running a template's sessions

Requests to one host now [share a session](shared-sessions.md) where they can. The figures below are for a session each, which remains the fallback.

## The problem

A template has up to 8 requests, each fetched up to four times. Some need a value from another's answer. In a browser the sessions should be ready when the login ends, which may be minutes later, and a notary may end an idle one at any time.

## Preparing ahead

| Option | Verdict |
|---|---|
| `prepare` returns a handle, as for one page | Nothing polls a handle, so a lost session is noticed only after the login, and then costs a cold start. Not built |
| A background task for each session | `Platform` would need to spawn arbitrary futures, `Send` on one platform and not on the other. Not built |
| **One call that takes the login as a future** | Chosen. The caller's own `await` keeps the sessions alive, and dropping it frees them. With a future that is ready, it is the cold start |

A request that waits for another's answer is in the same state as one that waits for the login, so its set-up overlaps the earlier request at no extra cost in code. Replacements slow down and stop after seven, since a notary that evicts idle sessions needs the room.

## After a failure

The obvious `try_join` drops the other sessions at the first error. Each would then count against the login's three, after the error's advice had been worked out. So those under way are seen through, and the advice is decided last.

A bound is judged only when every session has been attested. The marketplace runs the notaries and the relay, and a missing second request would tell it that the balance in the first was too low.

## Different notaries

Choosing both notaries first would serialise two dials. Instead each fetch claims a name just before its hello, and the loser of a race dials again, which costs it two round trips. A claim lapses with a failed session, so that one fetch can't use up the notaries that its sibling needs. Such fetches get no spare, which would hold a third name.

## What it costs

Requests of about 600 bytes through the library, over one shaped link of 20/100 Mbit/s and 40 ms that carries every connection. Medians of seven, test profile, on a machine with a load average of 30 to 50. No run was more than 3% from its median.

| Requests | Cold | Prepared | Of which the lender's proof |
|---|---|---|---|
| 1 | 1.38 s | 1.04 s | 28 ms |
| 2, independent | 1.68 s | 1.09 s | 44 ms |
| 2, the second waiting for the first's answer | 2.76 s | 2.06 s | 53 ms |
| 4, independent | 3.33 s | 2.12 s | 72 ms |
| 8, independent | 5.68 s | 3.27 s | 138 ms |

So a second request adds 22% from cold. From the fourth on, the wait goes up in steps, because only three sessions of one login may [run at once](guess-budget.md).
