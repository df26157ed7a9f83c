# A stolen key's claims halted the log for good

**Found by** a model that tested the operator's tools, from a lead.

**How it showed.** One seat ran for 3 s with a `starts` file that gave the other four ids the greatest possible claim. The four then stayed `recovering`,
through restarts, a new key for that seat, and `--adopt`.

**Cause.** A replica took any claim and synced it, and no claim could be greater. Raft's term had the same hole. And `--adopt` kept `starts`.

**Fix.** A replica ignores a request or a reply with a claim or a term above 2<sup>32</sup> plus its clock's milliseconds. `--adopt` removes `starts`.

The tester proposed a fixed limit, or a limit on each step. A thief would choose the limit itself, or take many steps, which a replica that was away could
never follow. A limit that grows with time always leaves room for one more.

**Cost.** None without a theft: a replica whose clock says 1970 still accepts four billion. After one, a replica whose clock is far off may be shut out.

**What is left.** [Other halts by a stolen key](stolen-replica-key.md).

**Test.** `no_claim_or_term_of_a_stolen_key_outlasts_the_thief` in `crates/log/tests/cluster/peers.rs`.
