# A stale gauge folded a test that fitted

- **Found by** a model that ran the tests of slow links on a loaded machine. About one run in thirty downloaded a fold that it didn't need.
- **Cause.** The gauge wasn't told of the bytes that came while the borrower asked for the rest of the bulk. If that was all of it, the forecast still counted the whole download. We first blamed a late answer from the test's bank.
- **Fix.** That step is gauged like the others.
- **Test.** `slow::a_server_that_has_been_seen_to_wait…` and `slow::a_slow_link_dials_an_impatient_server…`, which show it only under load.
