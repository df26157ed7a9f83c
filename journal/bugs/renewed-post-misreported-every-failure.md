# The flow misreported every failure of a renewed POST

**Found by** a model that tested the clients.

**How it showed.** A refusal was reported as an outage, an outage could not be reported, and `Retry-After` was ignored.

**Cause.** `check_outcome` replaced the advice that the flow diagnoses by, and any kept capture passed for a failure after the fetching.

**Fix.** An error keeps its own advice behind `check_outcome`, and the flow goes by that for a POST, which needs a new approval anyway. Only the borrower's own failures count as after the fetching.

**Test.** `a_drafted_post_gets_a_new_id_and_token_and_is_sent_once`.
