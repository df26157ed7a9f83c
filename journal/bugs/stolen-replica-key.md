# What a stolen key can still do (open)

**Found by** models that reviewed the log and the keys.

**What was fixed.** The leader verifies a forwarded certificate, a greeting must come from the seat that was dialled, and a revoked key is no longer heard.
[The keys of replaced replicas](retired-keys-sign-any-date.md) no longer add up to a quorum.

## A replica's key can fail any session, until it is revoked

A commitment and a retirement bear no signature of their notary, so the leader takes a follower's word for who sent one. The thief can also claim to lead, and
refuse or drop whatever it is sent, or unseat each leader with a higher term. It can't make a receipt, so the harm is a failed session and never a false proof.

Signing forwarded requests would close only the first way, and the thief would take the second. That one has no fix in this design. Raft assumes that replicas
fail only by stopping, and a client can't tell a leader that lies from one that is right. Consensus that bears f lying replicas and c stopped ones needs
3f + 2c + 1 of them. So five that bore one liar would bear one fault in all, where today they bear two, and three could bear none.

A thief can also leave a halt behind. [Claims and terms](stolen-claims-outlast-the-thief.md) no longer do that. In epoch 0 [a made-up restore](serving-hosts-ignored-an-unsigned-restore.md) does, until the operator
[restores the log again](earlier-history-forgets-the-restore.md), and so can a batch with a false roster, until the log is restored from an earlier backup. The first
has a test, and the second follows from the code. A replica must believe one peer's word of a later history, since that peer may be the only restored one that it can reach.

**Tests,** expected to fail: `known_issue_a_replicas_key_logs_a_commitment_for_any_notary` in `crates/log/tests/cluster/limits.rs`, and
`known_issue_a_stolen_replica_key_that_claims_to_lead_refuses_a_notarys_requests` in `crates/cli/tests/revoke.rs`.

## A thief who signs while the notary is down raises no alarm

A notary stores nothing, so after a start it can't tell which keys its own earlier processes registered. `log list` shows a thief's proofs afterwards.

**Test,** expected to fail: `known_issue_a_thief_who_signs_while_the_notary_is_down_raises_no_alarm` in `crates/cli/tests/revoke.rs`.
