# A second reading of fourteen compressions, the tower and the early dial

Model-reviewed, by a model that wrote none of the code. The reading took under half an hour, and is no proof. P is the
borrower, N the notary and S the server. Steps are those of [the key schedule](../../docs/spec/tls13.md#the-key-schedule).

We found no way for N to learn the login, a key, the page or S's name, or to make an uncounted guess. We found no way
for P to get S's key before its commitment is logged.

## Found and fixed

Each has a test that failed first.

**N could pass a false local proof.** Its challenge hashed its own base OTs and commitments, as P's does. But the input
is shared, and N's tables decide P's share. So N could fix its results, work out the challenge, and then steer the input
until the errors cancelled. The test does that for 256 ANDs, with P's share simply dictated. For SHA-256 the equations are
quadratic, and we didn't solve them. It takes false garbling, so P's check would still have kept the request. N's
challenge now covers P's commitments too. P has no such attack, since it can't steer N's permute bits.
Test: `a_notary_cannot_steer_the_borrowers_share_of_an_input_after_the_challenge`.

**Tickets could lose a POST.** Two tickets that no ordinary handshake had shown, each as long as the marker's answer,
looked like a page and that answer. P committed before the page came. A run of equal records no longer counts. Tickets
of unequal lengths still can, if the last is as long as the answer, and so can more than eight.
Test: `tickets_as_long_as_the_markers_answer_do_not_end_a_post`.

## Found by reading, and left

Neither has a test, and neither touches a secret.

- A ticket that passes for data starts the silence. A POST among a template's several requests then waits its share, of
  10 to 40 s, for its first byte, where it used to wait 60 s.
- The tickets' lengths count as known, and as none, from the end of the ordinary handshake. If that connection is lost or
  cancelled in the next round trip, no late ticket is recognised for ten minutes.

## Checked by reading

| Question | Answer |
|---|---|
| Are all inner hashes proved from the verifier's copy of the message? | Yes, and before they are used or opened |
| Does N's challenge need the powers' commitments? | No. They take other committed bits, which enter no local circuit |
| Does it cover N's base OTs? | Yes: the reversal's transcript, its trees and the batch |
| Can N change its shares after seeing inner(HS) or outer(CATS)? | No. P opens them only after N has committed |
| And if N plays S? | It can't sign the flight. P sends at most an empty request, and the session counts |
| What does step 11 open? | The fingerprint and the IV, after P has compared them with the keys from both scalars |
| Can P choose step 11's inputs late? | No. They are fixed before the request, from the same H3, and the challenge covers the results |
| Is the second digest bound? | It is signed under its own label, and both P and the lender compare it |
| Does the handshake for tickets leak? | It has its own key and no request. Only authentic records give a length |
| Does the model match? | `schedule.pml` has exactly the code's openings. It takes proofs and garbling as ideal, so it couldn't show the first finding |
| The tower: pads and masks? | Each bit of a string has its own bit of pad. Nibbles are fresh, and nobody reacts to one |
| The tower: seeds and the offer? | A seed follows N's next first flight. The offer's flag is in the session's context |
| The early dial: the scalar? | It is drawn after N's point has come, anew for each connection, and used once |
| The early dial: the set-up that moved? | A failure in it now counts against the login |
| The cheaper arithmetic? | Silent OT keeps its parameters, and its check still covers every tree. The products send the same bits |

## Not checked

- The log's handling of the second digest, and the rolling upgrade.
- The gates of the bitsliced AES, the vector kernels, the new sums in QuickSilver and the lifts, and timing channels.
- The tower, the early dial and fourteen compressions running together. We read each on its own branch.
- The models were read, and not run.
