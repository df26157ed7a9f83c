# A page as long as a ticket was skipped

**Found by** a model that tested the protocol.

**How it showed.** At a bank of TLS 1.3 that pads its records and stays open, a GET waited 60 s and a template missed its minute.

**Cause.** Up to eight leading records of a ticket's length were taken for tickets.

**Fix.** No more are skipped than the server is known to send. That alone left a POST waiting 40 s, since a page and a marker's answer of one length still looked like unknown tickets. A known length now rules that out. A server may also send more tickets than usual, which an older test showed, so such records end a response only after 10 s of silence.

**Test.** `the_response_starts_at_the_first_later_record_that_is_as_long_as_no_ticket_or_alert`.
