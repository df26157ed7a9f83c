# POSTs waited a minute after one slow answer, or at uneven records

**Found by** models that tested the clients and the fleet under load.

**How it showed.** After one slow `HEAD /`, a long-lived client sent no marker for ten minutes. And a marker's answer that was cut at another place than in the rehearsal wasn't recognised.

**Cause.** A timeout was remembered like a habit. The answer was matched by its first record as well as its total.

**Fix.** A rehearsal that shows no pipelining is remembered for 10 s. An answer in several records is matched by its total, which is safer now that a match only leads to a half-close.

**Test.** `only_what_a_server_did_is_remembered_for_long` and `an_answer_in_several_records_is_recognised_only_whole`.

**Cost.** A server that doesn't pipeline is rehearsed more often.
