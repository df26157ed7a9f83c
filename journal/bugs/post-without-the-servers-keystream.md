# A POST in TLS 1.3 waited a minute, or ended at a ticket

Both came with [fourteen compressions](../fourteen-compressions.md), which took away the borrower's look at each record's
first byte. Neither was released, and neither could send a POST twice or prove a cut page.

**A minute's wait.** A server that keeps its socket after close_notify, and answers no second request, gave no sign that we
trusted. Now a record of two bytes and 2 s of silence end the POST, on two conditions. A lone `HEAD /` must show that the
server behaves so. It is sent only after 250 ms of that silence, so other servers cost nothing. And no earlier record may be as
short as a chunk's size line, since [a chunk's line break](post-lost-after-a-short-record.md) has two bytes too.

**Tickets of unequal lengths.** Only a ticket's length was remembered. A server's number of tickets is steadier, so a POST now
also discounts that many records, by the ordinary handshake or the rehearsal. Too high a count costs only time.

An exact answer needs the server's key before the commitment, for 1.9 MB more in every session (counted).

**Tests.** `two_bytes_end_a_post_without_a_marker_only_where…` and `tickets_of_unexpected_lengths…` in
`crates/cli/tests/prove/waiting.rs`, and `tickets_of_unequal_lengths…` in `sharing.rs`.
