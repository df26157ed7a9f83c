# Shorter flights

A model that wrote none of it read the commit "Keep bulk and arithmetic from delaying a session's messages", as a draft and
as it landed. P is the borrower and N the notary. It found **no attack** on the one rule, on blindness or on the
[bound B(n)](../../docs/spec/argument.md#claim-2-a-blind-notary), in TLS 1.2 or 1.3, from cold, prepared or ready. It found
three gaps in the tests, which were filled before the change landed.

This reader built no Rust. It ran `model/order.pml`, and judged the tests by reading them. The
[second reading](shorter-flights-second-reader.md), which it opened only afterwards, took some guards out of the code.

## What moved

| Change | Is a challenge known before what it checks is fixed? | Is anything used or opened before its check? |
|---|---|---|
| P challenges N's trees before it has sent all its own, and N responds at once | No. P has all of N's trees by then | No. The response depends on N's keys and Δ, and on nothing in P's trees. P has no supply until it passes |
| N's challenge follows a flight later, from cold behind its answer in the conversion | No. `silent::Holder::new` draws it, and takes only whole trees | No. P can now pick its trees after that answer, but the answer uses only transfers on P's bits. N makes a batch of MACs early, but `OwnBits::read` hands out none before P's response has passed |
| From cold, P responds after its first message of the key exchange | No. P sends all its trees first | No. What it has sent rests on its own MACs, which are checked. A false challenge still gets one hash of an unknown multiple of Δ |
| The powers share the first garbled circuit's seed | No. Their constraints join the list only in the call that collects N's commitment. N's own challenge stays secret until the release | No. The test's transfers are padded, and H + g is opened where it was |
| AES's last flight has the seed of the last round but one | No. That stage names the last round's inputs and no later round key, and P has N's commitments to those. The last round's seed still waits for the outputs | No. The outputs travel under one-time masks. Towers and folds keep their seeds where they were |
| A party puts off its stages while the other's next message is there | No. A cheater can steer when the arithmetic is done, but not when a seed is drawn or which stage gets it | No. The branch depends on no secret, and hash keys and parcels keep their numbers |
| N folds AES into its own check after sending its side of the linear test | No | No. `check_notary` folds it before it returns the only state that can release |

## The three promises

- **The one rule.** No opening moved, and the release still takes the log's receipt. False trees end the session before N's
  first commitment, and so before any garbled circuit is evaluated.
- **Blindness.** Every constraint still meets exactly one seed, drawn after N is bound to its wires. The test runs once, on
  42 bits, and the request stays sealed until it passes. A ready session pauses only after it.
- **The count.** It starts with P's first message of the key exchange, as before. The moved steps add no check of P's that can
  fail on a secret. From cold, N's challenge moved into the counted part, and nothing moved out. A prepared session ends both
  checks of trees in its set-up, and a fold's second supply ends there too.

## Tests

| Order | The cheater's test | In the draft |
|---|---|---|
| N's challenge waits for all of P's trees | `a_borrower_that_keeps_back_its_last_trees…` | Yes |
| N uses no MAC before P's response | `a_borrowers_false_trees_are_caught…` | Only from cold |
| A missing challenge stops P, and the failure is counted | `a_notary_that_keeps_back_its_challenge…` | **No** |
| The first seed waits for the powers | `a_notary_that_keeps_back_its_commitment_to_the_powers…` | Yes |
| A stage's seed waits for the whole of the next round | `a_notary_that_keeps_back_the_end_of_a_round…` | **No.** The older test sees when an honest N makes a round, and not when P has received it |
| Groups that share a seed get different coefficients | `groups_that_share_a_seed…` | **No**, nor before it |

The last matters because a zero factor of g violates one constraint by exactly 1, as a false gate does. If each group started
its coefficients anew, the two could cancel, and H + g would then show H.

## What is left

- From cold, a notary that dies between its response and its challenge can now cost the login one of its three failed
  sessions, or its only one if a secret is guessable. That errs on the safe side.
- No notary keeps back a round of towers, of a fold or of AES-256, or the outputs ahead of the last seed. Those have only the
  older test.
- The tests of the last two rows were seen to fail without their guards only [later](reviewers-fixes-0.5.0.md#two-tests-of-the-engine).
- The model holds in 7,227 states, and fails without any one of its four guards. But it assumes that an error which precedes
  its challenge is caught, and has no secrets and no count. It records the order, and proves nothing about the code.
