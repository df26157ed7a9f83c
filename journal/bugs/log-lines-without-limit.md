# A ticket's holder could write log lines without limit

**Found by** a model that [reviewed the last changes of 0.6.0](../reviews/last-changes-0.6.0.md#found).

**How it showed.** A relay logged every admitted connection, so one ticket could fill its disk. A notary did the same for each session whose borrower hung up at once. A stranger could write 10 lines a second.

**Cause.** Only refusals had a ration.

**Fix.** Refusals, early ends and a relay's ordinary ends each have 6,000 lines a minute, and strangers 60. The period was a second, which would now lose lines when all of a notary's sessions end together. A line for an attestation has no ration: bills rest on it, and it costs a whole session.

**Test.** `one_tickets_failures_fill_no_relays_log_and_hide_no_line_of_another_kind`.

**What is left.** At these rates a ticket's holder can still write some GB a day, so logs need rotation.
