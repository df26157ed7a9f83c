# Some flipped bits in the borrower's S-box parcel went unnoticed

**Found by** a model that tested the protocol with a lying borrower. Of 506 sessions with one bit of that parcel flipped,
36 were attested, 33 of them with the bit in the parcel's tail.

**Cause.** It is no fault: neither kind of bit changes an output. The parcel has 22 bits for each table S-box that was
prepared.

- **The tail is for spare S-boxes.** They are prepared in groups of eight, and for a request of the plan's whole
  capacity. In TLS 1.3 such a request needs one more block for its content type, so 15 lengths in 16 leave that block's
  133 S-boxes unused.
- **A bit in use has no effect once in 256.** The flip adds 15 of the notary's uniform shares to its vector. The error in
  the S-box's output is linear in those, with rank 8 for each of the 22 bits and 256 offsets. If the error is zero, every
  committed value is the true one. If not, the final proof fails. So passing is a right guess with the session at stake,
  which [the specification](../../docs/spec/aes.md#the-table-s-box) allows for.

**Rerun,** with a borrower patched to flip one random bit, an unchanged notary and a bank on TLS 1.3:

| S-boxes prepared, and used | Flips in spare ones, and attested | Flips in used ones, and attested |
|---|---|---|
| 2,024 and 1,890 | 37 and 37 | 311 and 1 |
| 1,896 and 1,890, for a request that fills the capacity | 1 and 1 | 505 and 1 |

The first row's 134 spare S-boxes predict 33.5 of 506 flips in the tail, and 1.8 others that pass. We don't have the
tester's own positions or the length of its request. All 38 proofs of that row verified, with the true balance.

In the engine alone we flipped every third bit of a parcel, one in each run. All 1,019 spare bits passed, and 11 of 3,909
in use, each with the right blocks. The final proof caught the rest.

**Fix.** None is needed.

**Wrong guesses.** We first blamed the room that a plan leaves for the marker, but a lone request has no marker. We
expected a rank below 8 for some offsets. And the 38 proofs at first failed to verify, as did an honest one: the
verifier was from before a change to the unreleased format.

**Tests.** `cheaters/differences.rs` and `a_false_difference_leaves_the_output_alone_once_in_256` in the engine, and
`false_bits_for_the_spare_sboxes_of_a_session_change_nothing` in the session. The first replaces a test of eight flips,
which didn't require that any single flip be caught.
