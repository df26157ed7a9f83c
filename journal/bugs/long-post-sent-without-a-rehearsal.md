# A long POST was sent to a server that might not take its form

**Found by** a model that tested the clients.

**How it showed.** A POST of 19 KB was served behind nginx without keep-alive, whose home page took 5 s, and gave nothing.

**Cause.** A rehearsal that timed out was taken for a server that answers two requests.

**Fix.** For such a request the rehearsal gets 60 s, the gate waits for it, and nothing is sent without its answer.

**Test.** `a_long_post_waits_for_a_slow_rehearsal_and_is_sent_only_if_the_server_takes_its_form`.
