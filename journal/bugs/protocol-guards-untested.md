# No test tried some guards of towers, folds, AES-256, pauses and P-384

**Found by** two models that reviewed the shorter flights, and one that tested the protocol.

**How it showed.** A notary kept back a round only with tables and AES-128. The test that each seed is used never put a
stage off. The conversion's cheaters ran on P-256 alone, and those of a session that pauses in the cheapest mode alone.

**Fix.** New tests, which found no guard missing. Each guard below was then taken out, for both parties, to see its
test fail.

| Change | The test that fails |
|---|---|
| A tower's seed leaves before the notary's next round has come | `a_notary_that_keeps_back_the_end_of_a_round…` |
| The same for AES-256's last round, with tables | The same |
| A tower's last seed leaves before the outputs have come | The same |
| A fold's seed leaves before the masked keys and outputs have come | The same |
| Towers weigh rounds past the tenth by a constant, or the last seed is one | `a_notary_that_weighs_by_another_seed…` |
| Stages that were put off all take the first one's seed | `a_stage_that_is_put_off…`, in its honest half. The test above still passes |
| Rounds 11 to 13 have no constraints in the borrower's check | `a_lie_in_any_round_of_aes256…` |
| The borrower's check always passes | The same, and `a_notary_that_cheats_in_any_step…` in three modes |
| The final proof always passes | `a_lie_in_any_round_of_aes256…`, `each_bit_of_an_sbox_in_use…`, and the borrower's lies on P-384 and with a pause |
| The borrower's check passes if a pause follows | `a_lie_in_the_first_or_last_round…` |
| A session is ready before the notary's side of the check has come | `a_notary_that_keeps_back_the_end_of_its_check…` |
| The release waits for only half of the commitment | `after_the_pause_a_tag_needs…` |
| On P-384 alone: no check of the products, of points, of a number's range, or of a zero divisor | The conversion's tests on P-384, and for points two of the session's |
| On P-384 alone: any scalar is taken at the release | `a_release_with_another_scalar…` |
| The keys aren't compared at the release | `a_notarys_lie_at_either_end_of_its_share…` |

**One change survived at first.** With the borrower's check taken out, the older tests of a notary that cheats in AES-256
or TLS 1.3 still passed. That notary can't unseal the request, so its share of the tag fails, and they took any failed
check. They now tell the two apart.

**A wrong try.** Skipping a whole stage breaks honest sessions too, since a stage completes the weights of the one before.
That shows nothing, so the change above drops only the constraints.

**Who is blamed for a false salt, time or challenge in the release.** The tester's runs had timed out there. We patched a
notary to tell each lie to an unchanged borrower. Each ended in about a second, with `notary_misbehaved` and no proof.
`a_release_with_another_salt_time_or_challenge…` covers the session's part.

**What is left.** We chose these changes ourselves: no tool has mutated `engine`, `mpc` or `crypto`. We added no cheater
that adapts to what it sees in the conversion or in silent OT, beyond the guessers that those tests already had.
