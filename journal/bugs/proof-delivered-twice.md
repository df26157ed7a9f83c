# A proof that had arrived was delivered again

Fixed before any release. Found in [a review](../reviews/flow.md).

While a proof is being delivered, the flow takes any `failed` for that delivery's failure, and pauses. A host whose disk refused the parcel sends one too. The flow ignored `delivered` during a pause, so it showed "not delivered" and sent the proof again.

An arrival now counts whenever it is reported. The test is `a_proof_that_arrives_during_a_pause_isnt_delivered_again`.
