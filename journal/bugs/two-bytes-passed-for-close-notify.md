# Two bytes before a pause passed for close_notify, and lost a POST

**Found by** a model that reviewed the client.

**How it showed.** A server of TLS 1.3 took no marker, and kept its socket after close_notify. Its page paused after a write of two bytes. The client half-closed 2 s later, and the server gave the page up.

**Cause.** Those two bytes look like close_notify. [Earlier fixes](post-lost-after-a-short-record.md) only made the guess rarer.

**Fix.** A proof of one page no longer makes the guess.

**Wrong guess.** We first deleted it for every proof. A model that tested this saw four pages by POST at uvicorn miss their minute, which is the likelier loss. So a proof of several POSTs still guesses, and keeps this bug.

**A second fix.** A template with one POST among its GETs no longer guesses either. At such a server that POST now waits out its share of the minute, 25 to 40 s in place of 2, and a GET that follows it has 15 s. If that GET is late, the POST's page is at least kept, where a wrong guess lost it for good. `the_only_post_among_several_pages_outlasts_a_pause_after_two_bytes` failed before it.

**Cost.** At such a server a lone POST waits until the socket closes, or for 60 s. Python's asyncio closes after 30 s. `ends_after_silence_ms` shortens that.

**What has no fix.** A page may also pause after a record that is just as long as the marker's answer. Until it goes on, the borrower sees the same lengths at the same times as from a page that has ended. Only [60 s for every POST](../a-half-close-ends-a-post.md) at a server that stays open would tell them apart, and that loses every proof of several such pages.

**Tests.** `a_post_outlasts_a_pause_after_two_bytes_though_its_server_gives_up_at_a_half_close`, seen to fail before the fix. Its twin is `pages_by_post_keep_their_minute_at_a_server_that_keeps_its_socket_after_close_notify`. `known_issue_a_post_is_lost_if_its_pause_misleads_and_its_server_gives_up_at_a_half_close` showed the marker's case, until [its last line was held back](../two-records.md).
