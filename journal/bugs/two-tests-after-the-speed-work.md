# Two tests failed in one of three runs after the speed work

**Found by** `.ci/run`. Neither showed a lost proof or a wrong answer.

- `regions_are_reported_apart_and_the_log_is_a_round_trip_away` required over two round trips of 200 ms. [An append now takes one](../completing-a-quorum.md), so on the simulated clock two can take exactly 400 ms. The bound now includes that.
- `strikes::python::lost_log` made all its proofs, but only one of its seven runs reached the step at which the fault was due, and it requires two. We guess that the second notary served the others, since the client now [waits longer for the bank's mode](../far-banks.md) and so hears both greetings. **We didn't trace it.** We tried having the test repeat its unreached steps (17a08591). A model that reviewed this found it looser, since a product that usually avoids the first notary would pass. So the test is as it was, and can fail again.
