# `declare-gone` on a host with a slow clock held log time back

**Found by** a model that tested the operator's tools, together with [the fast clock's case](one-hosts-clock-counted-twice.md).

**How it showed.** Two seats of three came back after an outage, one with a slow clock. The word was dated on that host, and log time stayed behind.

**Cause.** The command compared its clock with the replicas' median. The log's old time breaks that tie in favour of the slow clock, so the two agreed.

**Fix.** A replica that recovers reports its own clock, and the command compares each.

**Cost.** With an even number of replicas and one wrong clock, the command needs `--clock-is-right` on any machine.

**Test.** `a_word_from_the_host_with_the_slow_clock_is_disputed`.
