# A lost region kept a TLS 1.3 borrower in another region for over 5 s

**Found by** the fault tester's `lose-region`, [in one run for 0.3.0](../fleet-simulation.md). One borrower waited 5.24 s
during the election. That run's record wasn't kept, so we knew only that it had kept its notary, in its own region.

**How it showed again.** We lost the leader's region six times, with the command in [the promises](../../docs/spec/promises.md)
and `--rounds 6`, on 32 cores at a load average of 40 to 60. Of 53 borrowers during an election, one took over 5 s.

| With TLS 1.3 | Admission | Up to the commitment | First append | Second append | In all |
|---|---|---|---|---|---|
| The median borrower, outside an election | 0.19 s | 1.80 | 0.42 | 0.42 | 2.92 |
| That borrower | 0.21 s | 2.21 | 0.31 | 2.50 | 5.35 |

**Cause.** The two limits leave no room between them. Such a proof takes 2.9 s in these regions, and the log may pause for
2 s, all of which an append waits if it leaves as the leader is lost. The six pauses were 1.17 to 2.11 s, and
`log-sim pause region` gives 1.9 s with no busy machine. Any delay beyond 0.1 or 0.2 s then misses the limit. Here the
session was 0.4 s slower than the median, and the pause was the one over 2 s. It met no refusal, and tried nothing twice.
Borrowers with TLS 1.2 and AES-128 need 0.7 s less, and took at most 4.24 s.

**Still open.** We tried no fix. It takes a quicker proof or a quicker election. A leader is given up after 0.7 to 0.9 s,
and the rest of the pause is round trips between the two regions that remain.

**Also seen.** A POST failed as `log_unavailable`. Its notary's region was cut off for 9.1 s, from just after its
commitment, and the attestation reached the log just after the notary's 10 s had run out. The borrower was rightly told to
check the outcome. The tester counts that as a failure, and we left it so.

**Tests,** expected to fail: `known_issue_losing_the_leaders_region_costs_a_borrower_elsewhere_over_five_seconds`,
`known_issue_losing_the_leaders_region_can_hold_a_session_for_over_two_seconds` and
`known_issue_a_post_is_lost_if_its_notary_hears_nothing_from_the_log_for_twelve_seconds`. `faults run` judges the
limit, and `one_election_follows_a_loss_and_every_region_soon_has_receipts` in `tools/log-sim/tests/seeds.rs` bounds the pause.
