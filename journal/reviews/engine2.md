# Review: AES in stages, early offers, dialling again and Karatsuba's products

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I checked four of the [changes of order](../../docs/spec/engine.md#the-sealed-request) on paper and then against the code at an earlier form of a28e31e, once as a borrower that wants the keys before committing or a forged page, and once as a notary that wants the request, the page or the keys. It follows [an earlier review](engine.md).

I found no attack. All four are sound, and the findings are low.

## What held

- **AES a round at a time.** The seed for round r leaves in flight r + 2, after the borrower has the notary's announcement of round r + 1 and its commitment to that round's key. Those are the last wires that the round's constraints name. The stages tile the plan's uses, and the last one follows the outputs. A notary may choose its last false stage as it goes, which adds 2⁻¹²⁸ a stage. Each wire has one transfer, under a fresh hash key, so a borrower that chooses its seeds sees only pads. The notary's own check has the whole group, under its secret seed.
- **Offers ahead of the answer.** They use the notary's keys, and its bits, which the borrower's trees can't affect. Its trees have left before the borrower's seed, and its own seed is drawn after the borrower's trees. The borrower leaves `stretch` only once its check has passed. The notary's MACs, a fold's too, all come through `OwnBits::read`. Each response is hashed and given once.
- **Dialling again.** The first hello has no key share, and its connection is dropped before the bulk moves. The second has a fresh random and is verified afresh. A notary that feigns a slow link gains one more hello. TLS 1.3 dials only after the gauge.
- **Products.** False bits add a function of c that is linear over GF(2), and false blocks could add any such function, so the notary's guesses are as before. The transfers' keys are linearly dependent, but each has its own tweak and the borrower holds one pad of each.

I left the key schedule's constraints out of every stage, and `the_test_in_stages_or_folded_catches_a_notary_that_falsifies_any_round_or_commitment` failed, as it should. The engine's other twelve tests of cheaters passed.

## The seven tests that pinned frames

All are as strict as before. I read them, and didn't run them.

| Test | Change |
|---|---|
| `notary_is_caught` | The sealed request now always leaves, so its length shows nothing. The test asks instead that no piece of the ciphertext be in the borrower's frames, or in what a notary that ignores its own check decrypts. See finding 1 |
| `the_borrower_does_not_react_to_labels_before_its_check` | The same, and still every frame's length |
| `the_linear_test_compares_42_bits` | Another position. The wrong bytes would not give exactly 42 ones |
| `nothing_random_is_used_twice` | A lower floor for the smaller upload, a higher one for the download, and no more repeats |
| `a_receipt_for_another_digest_releases_nothing` | The exact length, with the opening |
| `after_the_request_the_borrower_sends_one_commitment_and_one_masked_proof` | The exact lengths, with vP and E |
| `the_reference_request_stays_within_its_bytes_and_trips` | Tighter on all three |

## Findings

1. **`kept_its_request` has no positive control.** Its search passes if the hook recorded no ciphertext. Split the search out, and assert that it finds the ciphertext in an honest session.
2. **Two figures.** 2,187 bits of an offer are uniform, not 274 bytes: five bits are zero. And the products' hash key serves about 2²⁰·¹ tweaks at 16 KB, with pads of one bit, so it belongs in the note on tweaks.
3. **The change adds no test of dialling again.** One should see two client randoms, and a first connection that closes after only a hello.

## Not checked

- Any whole session, and the client, by running them. I built no new cheater, having no attack to try.
- The vector kernels, and constant time beyond reading the source.
- What the earlier review covered, beyond its order against these changes.
