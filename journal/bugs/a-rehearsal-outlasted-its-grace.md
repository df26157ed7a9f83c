# A POST left before its rehearsal had ended

**Found by** a model that tested [an earlier fix](rehearsal-spent-a-rate-limit.md).

**How it showed.** At a bank that stays open and takes 1.9 s over each answer, a POST took 67 s in place of 9 s.

**Cause.** A lone POST's rehearsal had grown to two connections of up to 5 s each, but the session still waited 5 s for it. So the POST left without its marker.

**Fix.** The session's wait is twice the limit of one connection.

**Cost.** A slow rehearsal can keep the bank waiting for 10 s before the request.

**Tests.** `a_post_waits_for_both_connections_of_a_slow_rehearsal`.
