# The order of the last flight, overlapped work, and the end of a POST

A model that wrote none of it read the changes from 46bf0f2e to b2dc862d in the cryptographic crates and the models, and
the later wait before the borrower's colours. It found no attack on the one rule or on blindness. It found one rule with
no test, and [a stack overflow](../bugs/ready-session-overflowed-the-stack.md).

## What was asked

| Question | Answer |
|---|---|
| Does the proof of the server's key gain from coming first? | No. Its inputs were fixed before the request, and its outputs leave `check_borrower` only after the final proof. A false one passes for at most two values of Δ, and any failure ends the session |
| Does a postponed fold see its challenge early? | No. Only arithmetic moved. The seed still follows both commitments, each transfer is numbered at the challenge, and every later challenge, stage and check first folds what is pending |
| Can bits that are drawn ahead or set aside serve twice? | No. Each party's bits have their own shelf, taken in one order, and the bits set aside lie beyond the free range |
| Are the trees' corrections still masked? | Yes, by the same base keys, before they are sent or hashed |
| Did a hash lose an input? | No. The opening's hash takes the same bytes in larger parts |
| Can the filter on a login's first bytes miss a login? | No. A match of the whole has a match of its start, under the same folding of case |
| Can two bytes or a ticket give a proof of a cut page, or a second POST? | No. They decide only when the borrower commits. Completeness is judged on the plaintext, and only a repeatable request runs again. The extra `HEAD /` has no login. A test now stalls a POST after two bytes |

## Rules taken out, one at a time

| Taken out | A test that failed |
|---|---|
| The final proof, once the key's proof has passed | `a_borrower_that_proves_the_servers_key_still_needs…`; also `forgery.pml` |
| The results, from the deferred challenge | `a_borrower_that_chooses_its_bits_after_the_challenge…` |
| The history, from that challenge | `the_challenge_covers_all…`, which compares hashes and has no cheater |
| The notary's check of openings | `a_borrower_that_cheats_in_any_step_of_tls13…` |
| The garbled circuits' constraints | That one, and `a_notary_that_cheats_in_any_step_of_tls13…` |
| The separate range for bits set aside | `what_is_set_aside_overlaps_no_other_lot…` |
| **The borrower's seed, replaced by a constant in `fold_challenged`** | **None of the 143 tests of the engine and the session.** They checked when the seed is drawn, and not that it is used. Now `a_notary_that_weighs_by_another_seed…` |

The rewritten `a_borrower_that_stops_anywhere…` cuts the flight in five places for three, and names the error at each.

## Tests that had become weaker

- The tests of sharing subtracted sessions that ended for slowness, and one of those excused any other loss. A bug that
  stalled a session every time would have passed. They make their exact assertions again, on the first of at most eight
  runs that has no such session. A stall that comes only now and then still goes unseen there.
- The test of a typed date no longer got a proof. It does again.
- The benchmark's test of bytes has one notary, and so no spare, and needs one of eight runs within the same limits.
  Load can only add bytes. That makes a chance failure unlikely, but only a simulated clock would rule it out.
