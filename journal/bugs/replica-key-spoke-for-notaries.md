# A replica's key logged entries in a notary's name

**Found by** models that reviewed the log and the keys.

**How it showed.** A follower's key sent the leader a commitment as if it were passing on a notary's. The notary's own commitment for that session was then refused. Retirements worked alike, as did an operator's reset of log time. A key that led needed no request at all.

**Cause.** Only the connection showed who had asked, and only to the first replica.

**Fix.** [Notaries sign their requests](../signed-requests.md), and every replica checks that. A forwarded reset of time needs the operator's signature. A snapshot that most seats contradict is refused. That page has the cost and the wrong first plan, and [this one](stolen-replica-key.md) what is left.

**Tests,** in `crates/log/tests/cluster/thieves.rs`: `a_followers_key_logs_nothing_in_the_name_of_a_notary_or_an_operator`, `a_leaders_key_logs_in_a_notarys_name_only_what_that_has_signed`, `a_snapshot_brings_no_entry_that_most_seats_lack_and_changes_no_revocation` and `a_notary_is_taken_unsigned_only_while_its_own_latest_key_allows_that`.
