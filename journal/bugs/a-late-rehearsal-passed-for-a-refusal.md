# A late rehearsal passed for a server that doesn't pipeline

**Found by** the tests against stock servers, on a busy machine, and by a model that tested the clients.

**How it showed.** Two requests to a Java server that had just started took two sessions in place of one. With eight copies of the test on one core, all eight did, each after a rehearsal of 5 s. And after one slow answer to `HEAD /`, later POSTs at a server that stays open waited 60 s.

**Cause.** A rehearsal that ran out of time gave the same result as one that the server had refused, and that was remembered.

**Fix.** Such a rehearsal says nothing. Requests share their session, and go apart only if the server then fails to answer them all. The next session rehearses again, and only a second late rehearsal running is remembered, for 30 s. The second answer gets 2 s more than the first, in place of 0.3 s.

**Wrong guess.** We suspected those 0.3 s first. It was the handshake that was slow.

**Cost.** A server that drops a second request costs a shared session 2 s, and a POST 4 s if it also stays open. One that is slow and doesn't pipeline costs a further session.

**Tests.** `one_slow_answer_to_a_rehearsal_costs_no_shared_session_and_no_marker`, `requests_go_apart_at_a_slow_server_that_turns_out_not_to_pipeline` and `one_slow_answer_is_not_remembered_and_two_only_briefly`.
