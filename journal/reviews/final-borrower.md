# Last review: a cheating borrower

Model-reviewed, by a model that wrote none of the code, at a997332. It is no audit and no proof. The question: can a borrower get the keys before committing, an attested session with another request or page, or a false proof past a lender's defaults? Most time went to the changes since ab8b338, which no review had read.

**I found no practical attack.** One stated bound was too low, and the code now meets it.

## Findings

### 1. One search for a generator's seed served every session (low, fixed in 540e630)

`Prg::from_os` was AES under 128 random bits, always from counter 0. So a table of Q seeds and their first outputs could be made once, ahead of any session, and compared with what each session shows:

| Seen | A hit gives |
|---|---|
| The first point of the notary's reply in the base OTs, for a first message that the borrower keeps | The notary's Δ, and so any proof |
| The first input label of each of 3 or 5 garbled circuits | That circuit's offset, and so the keys, with no constraint violated |
| A proof's salt, also with a head start | The prover's forest, and so the client's key and the login |

The first two add up to at most 6Q·2⁻¹²⁸ for each session. The argument counted such searches only while a session is open, and left seeds out of claim 1: its example was about 2⁻⁴⁴·⁶, not 2⁻⁴⁶. By the third, whoever held m proofs found one login m times sooner. [An earlier review](argument.md) had stated the same of the borrower's scalar in the base OTs. None of this is within anyone's reach, and none of it was run.

| Fix | Verdict |
|---|---|
| 64 random bits in the counter's high half, also in a head start's seeds | Chosen. It covers every generator, costs one more call for randomness, and changes no message or format |
| AES-256 in the generator | Its kernels have ten rounds, and every block would cost two fifths more |
| Draw only the offsets, Δ and the salts apart | The labels and the opened nodes would still test the seed |
| Correct the table | Leaves a loss that is free to remove |

The tests are `fresh_generators_share_no_input` and `a_forest_depends_on_192_bits_of_its_seed`. Both were written with the fix.

### 2. The check of secrets and time failed (low, fixed)

On the portable kernels, `.ci/timing` reported two new places, both in `dots_with_public`. They are one index into its buckets, and that index's bounds check. It is a weight in the check of silent trees, which both parties hash from what was sent, so they are now listed. The generators' secret streams added no place.

### 3. Sentences of the specification

Besides finding 1's: a garbling offset comes from its circuit's generator, not straight from the operating system; the lender's rules for TLS 1.3 left out ALPN; public weights now choose addresses in silent OT; and a worker's sums are trusted, since the prover's own check wouldn't notice wrong ones.

## What held

All by reading.

| Attempt | Why it fails |
|---|---|
| Get one committed bit twice, now that batches are freed in pieces | Positions are handed out once, whatever is kept. A voucher gives the keys of the same lot for the same use, and the fold's stock is another |
| Rest the masks, so that their constraints have no keys | The keys are made again before the first round's wires exist |
| Ask for a fold after the stock is closed, or settle twice | The plan decides both the fold and the closing, and a second request is malformed |
| Two transfers under one tweak, now that a stage's choices come in parts | The tweak counts on across the parts |
| A weaker code on both sides, after its new routing | A test runs the specified code forwards against it, the permutations' hashes are pinned, and bits are tested against MACs |
| Secrets as indices in the products by buckets | Its one caller passes hashed weights |
| A lane that the bitsliced products drop | Only the lender's prover uses them, so soundness doesn't depend on them |
| One forest in two proofs: by a retry, a second relation, or two workers with the same seeds | A proof takes the forest with its seed. A head start can't be cloned, and refuses a late piece |
| Spend an unproved hash under the master secret on a resumed connection | The server accepts the session only if each is the true one, and a resumed connection has another random |
| Use a doomed session as an oracle for a sound one | Each has its own scalar, Δ and offsets |
| Send the commitment early, or hold it back | It must hash records that don't exist yet. The window runs from one request's tag to the other's commitment |
| A bound or a link on a header, which the verifier would only show | The template's parser refuses it, and the verifier parses the proof's template again |
| Tie two holes of different lengths | The relation then holds 0 = 1 |
| Split a hidden string by a later question, a chunk or a new relation | Each part is a run that ends outside an escape, and an open run delays the new relation |

## Not checked

- I wrote no new cheater, having no attack to try. The existing ones of the engine and the session passed on the fix.
- The widened head start in a browser. The Rust tests cover its pieces, and the package passes the seeds on whatever their length.
- The lender's proof's scan and sumcheck, the VOLE's trees, the garbled gate, the SHA-2 circuits, the equality test and the vector kernels.
- HTML's tokenizer, its tree and CSS selectors; the log, admission and the transport.
- The estimates for the silent code, and assumption A3.
