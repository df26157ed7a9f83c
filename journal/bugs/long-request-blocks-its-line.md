# A long request starved at a small notary, and blocked its tenant's line

**Found by** a model that checked the promises under load.

**How it showed.** A notary had 128 MiB, and a request needed 119. Another tenant's short sessions kept taking the memory, so the long one gave up after 61 s. Its own tenant's short requests took 8.5 s behind it, and 2.4 s without it.

**Cause.** Each line offered one hello. If that found no memory, the line was skipped and nothing was kept for it.

**Fix.** A hello whose turn has come reserves the memory that it lacks, and smaller ones can't take it. The reservation outlasts the hello by 1.5 s, since a hello is refused after 8 s and comes back. While a session that began before its borrower came, and over 8 s ago, leaves it no room anyway, it reserves nothing and others pass it.

**Rejected.** Always reserving lets one slow session and one long request stop everyone for minutes. Always passing starves the long request.

**Cost.** While the memory drains, short requests wait too, for about one session's length. That takes a notary where one request needs over a fifth of the memory.

**Tests,** in `crates/notary/src/admission/tests.rs`: `a_long_request_gets_its_memory_once_the_sessions_before_it_have_ended`, `short_requests_pass_a_long_one_that_must_wait_for_a_slow_session_anyway` and `a_flood_of_long_requests_reserves_no_memory_out_of_turn`.
