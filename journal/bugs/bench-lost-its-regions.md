# The benchmark's borrowers had no distance to a notary

**Found by** CI: `regions_are_reported_apart_and_the_log_is_a_round_trip_away` failed twice in two runs on a busy machine.

**Cause,** by reading. The benchmark took its notaries' regions from `ticket -o`, which lists only those that the log has heard are in service. That lags behind `/readyz`. Borrowers then learned of an unlisted notary from the other, and reached it with no delay.

**Fix.** It lists every enrolled notary, with `--offline`. The test is unchanged.
