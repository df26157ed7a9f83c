# An assurance in a further request voided amendments

**Found by** a model that read the code.

**How it showed.** An amendment was "for another template" once a second request got a key that the first had already, such as `allow_moved_funds`.

**Cause.** The template's earlier hashes were those without a key in all requests at once.

**Fix.** Each request's key is taken out by itself. That costs a hash for each set, so beyond 8 keys the old way holds.

**Test.** `an_amendment_outlasts_an_assurance_that_a_further_request_gets`.
