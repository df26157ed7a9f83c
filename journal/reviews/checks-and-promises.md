# Review: the checks and promises that the bug fixes changed

Model-reviewed, by a model that wrote none of it. A script listed every assertion, test and test's constant that went between `f39dc2b0` and `2ca653ac`, and the model read each. It also compared the fault tester and the promises with those of `74d81718`, after [the first such review](strictness-0.5.0.md).

## Weaker, and now restored

| Check | What had gone | Now |
|---|---|---|
| WebKit keeps its locals | It stopped after 20 s, so a busy machine could pass it with one round. A faulty engine errs about six times in all 300 | All 300 run. The test waits for as long as they make progress |
| A browser outlives its notary or relay | Its six cases were deleted for twins that have no browser | They are back, unchanged. They count no sessions and time nothing |
| A PIN loses one session | The fault tester declared every secret random | `kill-notary-with-pin` declares nothing, and ends CI's run. The earlier faults and their seed are as before |
| The log comes back from a storm by itself | The tester would declare a seat gone even if it had left that disk alone | Only if it swapped the disk |
| A lost region | [Four faults](../bugs/tester-misjudged-a-lost-region.md) | Mended |

## Changed, and sound

| Change | Why |
|---|---|
| The browsers' test of modes freezes the relay that next sends | That one carries the request. The one last dialled could be a probe's. The assertions are the same |
| One more hello is expected after a dropped dial | The count is still exact, and every random must differ |
| A page that repeats a secret fails as `credential`, not `unmet` | A right and a wrong guess still get the same error |
| A checkpoint of one good key and one retired key stops the log | It halts sooner than lose an entry. Two retired keys still can't |
| A peer's false entries aren't reported as damage | They are still dropped |
| The simulated disk also tears out of order | It has more outcomes, and 410 seeds in place of 330 |
| Lists got containers, pages a close_notify, and the early page became JSON | The product now refuses the old inputs. Each test keeps its honest and its false case |

## Weaker, because the product changed

| Check | Now |
|---|---|
| A notary honours a place once | Exactly 16 times, since all of a proof's sessions show it |
| Three POSTs give up after 49 s | After 55 s, which is still within their minute |
| A declared silence ends a POST | Twice that time may pass, at a bank that ignores the half-close |
| The fleet comes back by itself after an outage that emptied a disk | The tester declares that seat gone, within the same 60 s. The log [can't know](../../docs/spec/log-recovery.md#why-it-is-safe) that the disk held nothing |

## Left as it was

CI's fault run judges no time, and didn't at `74d81718`. On a busy machine, a borrower whom no fault hit already waits up to 4.8 s of the 5. So the simulations judge the limits in CI, and a real fleet is timed only outside it.

## Not checked

A check that was eased only by added lines escapes the script. For those, the model read just the files that their authors had named.
