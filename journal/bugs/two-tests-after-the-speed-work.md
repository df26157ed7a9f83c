# Two tests failed in one of three runs after the speed work

**Found by** `.ci/run`. Neither showed a lost proof or a wrong answer.

- `regions_are_reported_apart_and_the_log_is_a_round_trip_away` required over two round trips of 200 ms. [An append now takes one](../completing-a-quorum.md), so on the simulated clock two can take exactly 400 ms. The bound now includes that.
- `strikes::python::lost_log` [missed its steps](strikes-missed-their-steps.md).
