# `log seats` left the key of a host that was down unretired

**Found by** a model that tested the operator's tools.

**How it showed.** `fleet/` was put back from before a replica was enrolled. With that host down, the command said that the keys of earlier rosters were retired, and had missed this one.

**Cause.** It took earlier keys only from `fleet/` and from replicas that answered.

**Fix.** It also takes them from the copies in `signed/`, as `revoke` does. It cost nothing.

**Test.** `a_change_retires_the_key_of_a_host_that_is_down_though_the_folder_is_from_before_it`.
