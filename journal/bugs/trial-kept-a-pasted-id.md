# A trial refused a pasted address that also fitted a later request

**Found by** a model that tested drafts. `/accounts/summary` also fits `/accounts/{{account}}`, so `summary` became the account's id, and each customer's page was "of another account or person".

**Cause.** `prove` drops a pasted value that a response gives anew. The trial didn't.

**Fix.** The trial and a draft's check of its samples drop it too. That costs nothing.

**Test.** `a_trial_takes_a_pasted_address_that_also_fits_a_later_request_as_a_proof_does`, which was seen to fail. The draft's path has none.
