# The fault tester misjudged a lost region

**Found by** a model that [checked the promises](../promises-checked.md#the-runs-that-failed-before-it). `lose-region` failed twice and then passed, with no change that bore on regions.

| How it showed | Cause | Fix |
|---|---|---|
| "With no fault, 2 of 4 borrowers went to another region" | They chose their notary during the cut, while they logged in. The record dated them from the login's end | The record keeps how long each had prepared |
| A POST waited 11.3 s | It sat out the cut, as the promise allows. The tester gave that allowance only if no election overlapped, and this fault always brings one | A POST gets it if its own notary was cut off after it left. Any other POST keeps the 5 s during an election |
| The third run passed | No POST happened to be at that step | The region is cut twice, just as a GET and then a POST commits there |
| A wait of 5.5 s in another region was called kept | The promise is 5 s, and the tester's limit was 10 | Both are 5 s |

**So the run now fails for a true reason.** With round trips of 80 to 200 ms on a busy machine, 6 of 21 borrowers whom another region served waited 5.3 to 6.1 s. That is [a known issue](lost-region-over-five-seconds.md), which `known_issue_another_region_takes_over_five_seconds_at_any_load` shows on a simulated clock. The five promises held.

**Tests.** `tools/faults/tests/checkers.rs` has a record just beyond each of the three rules, and one just within the first two.

**Our own slip.** At first the fault didn't record which notaries it had cut off. The doctored records passed, and only a real run showed it.
