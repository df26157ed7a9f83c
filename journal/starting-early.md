# Starting early must never end later

This closes the first open finding of [the check of the promises](promises-checked.md), and replaces what [backlogs.md](backlogs.md)
says about searches that run past a login's end. [The specification](../docs/spec/prove.md) has today's rules.

## The problem

At 80% load in three regions, a borrower whose session was prepared during its login had a p99 of 9.9 s from the login's end. A cold one had 5.4 s.
We set one rule: whatever happens during a login, the borrower is no worse off at its end than one who starts then. Reading the code against that rule found nine ways to break it.

| What happened | What happens now |
|---|---|
| Refusals for want of spare room added up until a far region looked better. But most of a session's round trips come after the login | During a login only the nearest notaries in service are asked |
| Those refusals, stale loads and failures still counted after the login. So did an eviction, which marked a near notary as doubtful for a minute | The login's end resets all that in one place, `Chooser::end_login`. Notaries that were used or caught stay so |
| A search slept through the login's end | It is dropped there, once any hello has its answer, and the cold path starts |
| A low hello's hint, of up to 30 s, bound the borrower after the login. These refusals also lengthened everyone's hints | The hint is 0.1 s and isn't counted. The borrower paces itself |
| An admitted session was served as if it had come 3 s later, also once its borrower waited | It keeps its true place |
| A session admitted after the login still moved all its bulk before the handshake | The bulk travels with the handshake, unless it has begun |
| A template's sessions had low priority until their lookups ended, though the borrower was waiting | The login's end counts, and not the request's |
| A new search went far when a near notary's brief hint was still running | It waits if that is quicker |
| `Client::prepare` asked at low priority for 60 s. It can't see the login's end, and its caller waits for it. We think that this was the check's 17 s | It returns after about a second with no session, and the proof starts cold |

With no search running past a login's end, the second clock in `Fleet::admit` and the flag against waiting twice were deleted.

| Option not built | Why |
|---|---|
| A low hello's hint doesn't bind a usual one | It weakens a promise that the fault tester checks. A short hint does the same |
| Ask at the usual priority during a login | Abandoned and long logins would take room from those who wait |
| Ask at the usual priority once the login is submitted | It might prepare more sessions in time, but the rule doesn't need it |

## Reproduced

`fleet-sim --prepared PERCENT --login TIME` drives the product's chooser and admission. These are medians of nine seeds, on nine notaries in three regions that can make 65 proofs a second.
Each cell has the p99 and the longest wait from the login's end, in seconds. "Without" takes out one change and leaves the others.

| | 58 a second, 30% early, login 4 s | The same, login 0.3 s | 63 a second, 70% early, login 30 s |
|---|--:|--:|--:|
| Before: early | 5.04, 7.23 | 5.10, 6.12 | 5.23, 5.23 |
| Before: cold | 2.30, 2.73 | 2.74, 3.56 | 2.16, 2.26 |
| **Now: early** | **1.98, 2.33** | **2.67, 3.15** | **1.43, 2.20** |
| **Now: cold** | **2.65, 3.13** | **2.89, 3.40** | **2.58, 2.83** |
| Early, without asking only nearby | 2.01, 2.43 | 2.67, 3.15 | 1.43, **5.23** |
| Without forgetting loads and refusals | 1.97, 2.32 | **3.23, 3.76** | 1.43, 2.38 |
| Without the true place | 1.93, 2.73 | **5.10, 6.21** | 1.43, 2.08 |
| Without the short hint | 1.98, 2.33 | 2.69, 3.14 | 1.43, 2.34 |

Before, 2% and 9% of the early borrowers in the outer columns were served far. Now none is. The short hint gains nothing here, where a region has three notaries and hints are brief. It is for a lone notary and a long hint.

**The true place is a trade.** Without it the cold borrowers' p99 in the first column is 2.33 s and not 2.65. With nobody early it is 2.86 s, so they still gain by the others' starting early.

**Our first pacing was wrong.** Pauses that only doubled cost goodput in a flood of 115 a second, half of them early: 54.6 proofs a second, against 57.5 before. A pause of 5 s after a full notary gave 56.4, one of 15 s gave 58.9, and four times the notary's load gave 59.4.

With real processes we ran `faults load --rate 2 --mixed --from a` for 60 s, against `cluster up --distances` with two notaries a region, each limited to 330 Mbit/s.
Both builds ran once, side by side, on a shared machine at a load of 100. The new build also has two round trips fewer.

| | Borrowers | Were refused | Admitted far | p50, s | Longest |
|---|--:|--:|--:|--:|--:|
| Before: early | 56 | 12 | 5 | 1.45 | **5.32** |
| Before: cold | 96 | 0 | 0 | 2.52 | 3.87 |
| Now: early | 56 | 11 | 0 | 1.42 | **2.99** |
| Now: cold | 96 | 0 | 0 | 2.45 | 3.85 |

An earlier pair at two and a half times the rate measured only the machine, whose load passed 200: both builds had medians of 13 to 19 s.
`bench --prepared` starts its login only once the session is prepared, so it can't show a login that ends first.

## Where an early start can still lose

- A hello that is under way as the login ends is seen through, which costs a round trip if it is refused.
- A login that ends just as the bulk begins loses the overlap of bulk and handshake. We estimate 0.15 s in TLS 1.3, after the set-up that it saved.
- A session that was prepared far away, because its own region was down, is used even if that region has come back.
- A prepared session's notary may fail just as the login ends.
- `Client::prepare` can outlast a login of under about 2 s. It also gives up on a long login in a busy fleet, where it used to keep trying. `prove_after_login` has neither fault.
