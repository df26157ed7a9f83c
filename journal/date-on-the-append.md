# The date rides on the append

[The specification](../docs/spec/dates.md) has the rules and their argument.

## The problem

Since [paused machines](bugs/a-paused-machine-backdated-a-proof.md), a notary asked the leader for the time before each commitment. With replicas in three regions, that took 0, 81 or 151 ms of every proof. And [a POST could still be lost](bugs/a-leap-of-log-time-lost-a-post.md) to a leap of log time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Ask beside the append | By the time that the answer shows a lag, the early digest is logged. The session can only be given up, which was the first bug |
| Ask the nearest follower | Saves most of the trip, but a follower that is cut off carries an old time on, and the leader must be asked after all |
| The leader checks a limit, and then appends as ever | No batch changes. But the limit isn't in the signature that replicas check, so a follower on a detour can drop it. And a request that was checked may still be on its way to the log when its repeat is refused |
| **The limit is in the signed request, and the log's rules judge it** | A refusal is final, because the log orders all copies of a request. It costs a level of the protocol |

The limit is a new variant of the request's signer, so no batch or message changed its layout. A refusal reuses `OutsideWindow`, and the notary then does what it always did. That same path serves beside old replicas, so there are only two.

## What we dropped

The first design had a second limit, of 4 s, for a session whose id the leader hadn't confirmed yet. It would have kept the loss: such a session has spent its POST. Holding the request's tag until the id is confirmed mends that, and leaves one limit. The answer takes a round trip to the leader, and the tag comes at least ten round trips to the borrower after admission.

We first wanted to hold the whole handshake, which needs no change to the session's crate. That begins two or three of the borrower's round trips after admission, which is sooner than a far leader answers.

## What of a leap has no fix left

- **A template's minute.** A postdated commitment can put two pages over 60 s apart. If the notary's machine really was paused, they may have been that far apart, so the refusal is right. The leader's monotonic clock could tell a leap from a pause, but only while one leader lasts and its own machine isn't paused too. And a leap between two sessions of a template separates their pages whatever each notary knows.
- **A leap of 15 minutes, or a reset.** The id is bound into the session from its first message, so it can't be dated anew. The log's window is what keeps a stolen notary key from dating a session before the theft, and no release may precede the receipt. Widening the window for an honest notary widens it for the thief.

Both need most replicas' clocks to be wrong at once.

## Tests

`crates/log/tests/cluster/dates.rs` has a late request, a lost answer with a new leader and a leap, and a seat of unknown level. The judge's own test drops and raises the signed time. `crates/cli/tests/notary/clocks.rs` pauses a real notary's machine before its id is confirmed, and before its commitment.

Real replicas of 0.5.0 were also upgraded one by one, once and by hand, under new notaries. Proofs verified at each step, the level rose to 8 only with the fifth, and notaries of 0.5.0 then still served. We didn't time the saved round trip by itself.
