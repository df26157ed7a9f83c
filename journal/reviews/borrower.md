# Review: a cheating borrower

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. The question: can a borrower, facing an honest notary and server, get the server's write key before its commitment is logged, get an attestation after deviating, send another request than the tagged one, or make a lender accept what the server didn't send?

One flaw allowed all four, once in 256 sessions. It is fixed.

## Findings

### 1. A local proof's challenge didn't bind what it proved (critical, fixed in f01c758)

The challenge hashed the context, the step's number, the public block and the *masked* gate results. It left out the random bits under that mask, and the earlier commitments to the inputs.

Those bits look fixed, since they are the first tree's and no correction touches them. But the consistency check lets a holder give one tree other bits than the rest if it guesses that tree's 8 bits of Δ. So it guesses the first tree, and its corrections give the other fifteen whatever it likes. A batch is read only at the step that needs it, so it can be made late. The attack:

1. Choose gate results that give any digest; the output is affine in them.
2. Fix the masked message, and compute the challenge.
3. Cancel the weighted error with the top carries of sums. There are hundreds, and they feed nothing.
4. Send batches whose bits turn the masked message into those results.

A borrower would announce the key block's inner hash this way, and the notary would answer with both write keys. Local hashes aren't on the final list, so it would still be attested, and could forge any page. A wrong guess only costs a session. The notary had the same freedom over its outer hashes.

The test `a_borrower_that_chooses_its_bits_after_the_challenge_cannot_announce_another_hash` does steps 1 to 4 against the notary's real engine, given the 8 bits. With the old challenge, the notary accepted the digest `eeee…ee`. The steps from there to a forged page were reasoned, not run.

The older cheaters missed it because they flip a value and carry on honestly; none adapts to a challenge.

| Fix | Verdict |
|---|---|
| Hash the OT set-up, each batch drawn from, and each commitment into the challenge | Chosen. No bytes and no trips; one more BLAKE3 pass over the batches |
| Hash only the batch's 64-byte answer to its check | Cheaper, but that it binds the corrections needs an argument of its own |
| Put local hashes back on the list | Stops the attestation, but not the early key |
| Let the verifier send the challenge | A round trip for each hash |

### 2. A withheld request gave a valid proof (low, fixed)

Nothing makes the borrower deliver the tagged request, and a server that waits in vain may send a 408. The verifier accepted that as the answer to the request. It now refuses a 408 (`a_request_that_was_withheld_is_not_proved_by_the_servers_timeout`). A 400 or 503 sent unasked can't be told from an answer, and the docs now say so.

### 3. Two assumptions were unstated (docs)

- A garbled output is opened before the borrower commits its colours, so it can commit *any* inner state, and only the final check notices. The local proofs are about that state. Keeping the write keys from it therefore needs the compression function to resist collisions with one state chosen freely. No attack is known on SHA-256's 64 rounds.
- The transfers' hash has one key for up to about 2²⁰ tweaks, so a search for an offset costs an estimated 2¹⁰⁸, not 2¹²⁸.

## What held

All by reading and on paper, unless a run is named.

| Attempt | Why it fails |
|---|---|
| With a free inner state, start from the first block's midstate and ask for a shorter public hash | The padding holds the length. Only A(2) ‖ seed has the first block's length, and it starts with another block |
| Choose randoms or the handshake's hash so that two HMAC messages agree | Labels and lengths differ, and the statement holds all three |
| Give the notary a point whose logarithm the borrower knows | It gets the keys of a session that no server signed |
| Substitute the conversion's values or the pre-master share | The sum is t·((y − Y)/(x − X))² − x + c in the notary's point, which is constant only on a singular curve |
| Show the lender another handshake, without the extended master secret | The notary finishes one Finished, for the attested hash |
| Use the early opening, or supply a false message schedule | The notary's output shares are fixed by the tables; the schedule has a local proof |
| Falsify one-hot strings, round 1 or the key schedule, or exploit its late commitment | Until that commitment the notary sends only masked bytes. Every S-box output that is used is constrained. The server's key reaches only its fingerprint, which goes to the notary |
| Choose Δ = 0, or the seeds, in the reversed linear test | A0 is then known already, and the weights stay under pads. The one comparison is the bounded leak |
| Fix g through a factor | p·p⁻¹ = 1 is on the list, and n is uniform |
| Choose bits late anywhere else | Every other challenge about them is sent, or drawn in secret, after their batch |
| Crash the notary by lengths | Ran honest sessions at all 1,024 capacities, with requests that were empty, one byte, nearly full or full, under both master secrets: all correct. Frames are bounded by the allowance |
| Lender's proof: choose anything after a challenge | The first challenge covers the claim and the relation; corrections, answers, witness and messages each precede their challenge |
| Lender's proof: padding blocks, degrees, masks | Padding blocks get no key and no constant, so they stay zero. Degrees are 7 and 8 in the sumcheck and at most 9 overall. The masks have no constant term. Recomputed the soundness table and agree |
| Lender's proof: inconsistent trees, two openings | Guessing a tree costs what it gains; leaves have 256-bit commitments |
| Hide a delimiter, split a string or a number over relations, or use another key in a later relation | Each question about a hidden byte becomes a rule; open runs delay the split; each relation has the fingerprint |

## The later speed work

The reading above was of ec5fc9f. These changes, through 7393937, were read afterwards, with no finding.

| Change | What was checked |
|---|---|
| Gates garbled in batches, and reordered | Gate n still has the tweaks from 3n, and fresh control bits; every gate keeps its constraint |
| Eighteen trees for the notary's bits | They still cover all 128 bits of Δ |
| One-hot pads made in one pass | Each step has its own pad and tweak, and no string is wider than its pad |
| S-boxes lifted by columns | The same two constraints for each use. Ran every request length from 0 to 300 |
| One wake-up for a frame | A false length only stalls the sender's own session until its deadline |

## Against the published constructions

The papers' texts weren't at hand, so these are comparisons with public implementations that cite them.

| Part | Compared with | Result |
|---|---|---|
| SoftSpoken's tree check | libOTe | The same: a sum of 256-bit leaf commitments, and their hash |
| Its VOLE check | libOTe | The same equation. Ours hashes its challenge, and has 256 bits where that one is interactive with 40 |
| The product of Doerner, Kondi, Lee and shelat | Silence Laboratories' Protocol 5.2 | The same corrections, θ, η and hash. They take 256 spare choices and we take 160; those protect only the borrower |
| Three halves | mpz | The same sizes, and one random pair of control bits for all four colours. The matrices weren't compared entry by entry. Each row is under the hash of a label that the evaluator lacks, also when two inputs are one wire |
| The reversed base OTs | nothing | The other pad needs the notary's Δ, and each is hashed with its number and the transcript |

## Not covered

- A cheating notary, except where an attack had a mirror image; zero knowledge; timing and other side channels.
- The vector kernels, and the sumcheck's prover, on which soundness doesn't depend.
- The HTML reader's agreement with browsers, beyond what it does with hidden bytes.
- Certificate chains, the log, admission, and the rest of the transport.

## A second review, after most local proofs were removed

Model-reviewed, by another model that wrote none of the code, at 9f21b76. It read the session, the OT extension, the garbled gate, the conversion, the x86 kernels and the verifier's use of the statement. It found no way to forge, to get the attested keys early, to learn the notary's offset or to crash it.

### Found

**The notary freed its key shares unwiped (low, fixed in f2f27cd).** Folding a garbled circuit recomputes its outputs, and dropped them as plain vectors: the notary's shares of the pre-master secret and of both write keys, with their MACs and keys. Using that takes a second flaw that shows the heap. The fix has no test, because safe code can't read freed memory. The BLAKE3 state that hashes the MACs is still not wiped.

**Nine guards were not reliably tested (medium, tests added in baa6b69).** Both parties run one program, so what both leave out fails no honest session, and a cheater that flips one bit usually breaks several constraints. We took out 26 guards, one at a time, and ran the tests of `mpc` and `session`. Seventeen failed a test. These didn't, and now do:

| Taken out | Note |
|---|---|
| x²·y = x, or x·y² = y | Either alone lets an S-box's x or y be zero wrongly |
| One lane of every fold | A test of damaged frames caught it by luck, in 5 runs of 12 |
| The transfers' tweak, or the counter in their keys | |
| The randomness of the notary's secret challenge | The protocol didn't mark its secrecy as load-bearing either |
| The public inputs in a local proof's challenge | |
| The challenge, or the response, in a batch's hash | We know no attack on either alone |

The folds are now compared with plain ones on random wires. Leaving out the proof of the key block's or Finished's inner hash failed only a test that is about something else, so that has its own too.

### Tried without result

On paper, unless a run is named.

| Attempt | Why it fails |
|---|---|
| Announce the hidden hash before it is hidden, or under the other secret | Earlier ones wait for the same proof of difference. The two secrets have unrelated outer states |
| Get it finished in a second session | That needs the same pre-master secret under another dN, and so a point that solves Diffie-Hellman |
| Get the server's keys by a decoy, then renegotiate or resume towards the attested ones | Those hash the signed server random, which only that one handshake has |
| A false hash for the IVs | The borrower can't choose the notary's answer, and then has no tag for the server's nonce |
| Use the request's tag for another Finished | The additional data and the lengths are coefficients of GHASH |
| Choose bits after the challenge, now that it has only a batch's hash | That covers the corrections, through their challenge, and the response. The earlier forgery's test fails when the hash is left out |
| Overlap the spaced counters, or break the shared rounds | A place is byte 0 and a run is bytes 1 to 4, on different diagonals; batches differ in the high half. Making batches or passes overlap fails a test |
| A bit of Δ outside the trees | 14·7 + 5·6 = 8·6 + 16·5 = 128 |
| Read secrets from the garbler's idle lanes | The next gates overwrite their rows, and the last group is cleared |
| Move one-hot steps by settling early or late | Each string has its own pad, and nothing is opened until the AES outputs are committed |
| A lane that only one kernel drops | Ran the new comparisons and the borrower's false commitments and S-box inputs at all five kernel levels |
| Exhaust the committed bits or the allowance | Ran honest sessions at all 1,024 capacities, a third of them settled first: all correct |
| Memory errors in the kernels | They use checked slices only, and each width's detection includes the narrower ones' |

Not examined: the bitsliced and shuffled AES, the lender's zero-knowledge proof, the notary's transport and allocator, and side channels. No new adaptive cheater was written, for want of an attack to run.
