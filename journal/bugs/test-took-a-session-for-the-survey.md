# A test took a session's connection for the survey's

**Found by** a model that ran the tests at a load of 240. `a_late_refusal_of_the_survey_does_not_hide_a_session_that_sent_its_request` timed out once.

**Cause,** inferred from the error and not reproduced. The test held back the first connection that it accepted, as the survey's. A session's connection now opens while the survey's is still being dialled, so it can come first.

**Fix.** The test holds back the first connection that speaks. A session can't do that before the survey has had its two seconds. Its checks are as they were.
