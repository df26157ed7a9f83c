# A POST was sent with no time left, and `--max-time` cut it off

**Found by** a model that tested borrowers under load and faults.

**How it showed.** With `--max-time 15` the POST left after 13 s, and the run ended with neither proof nor capture.

**Cause.** The limit only shortened the wait for a page that had begun.

**Fix.** The gate sends nothing in the limit's last 5 s. No forecast knows how long a bank will take, so the limit now also winds the run up as Ctrl-C does.

**Test.** `a_post_is_not_sent_once_its_callers_time_is_nearly_up_and_that_costs_the_login_nothing`, `a_post_whose_answer_comes_after_the_time_limit_is_kept`.

**Cost.** A run whose POST has left can outlast `--max-time`.
