# The reordered last flight: a second reading

A model that wrote none of the code read every change from 46bf0f2e to ce2ef617 in `crates/{crypto,mpc,engine,session,tls,zk}` and `model/`, without seeing the first review. It looked for a way to get a key before the commitment is logged, to get a false attestation, or to learn something as the notary. **It found no fault.** It compiled nothing, so it wrote no new cheater: what follows is argument from the source.

## The server's key is proved before the final proof (5edad521)

| Attack | Why it fails |
|---|---|
| Get a key sooner | Both proofs follow `Sealed::open`, which didn't move. The notary sends nothing between them |
| Pass the first proof on false inputs, and withhold the second | `check_borrower` keeps the outputs in a local until the final proof passes, and only its result makes a `Passed` |
| Use the first verdict to learn Δ, and then forge the final proof | A false proof passes for at most two values of Δ, and a false opening for one. A failure ends the session. An honest proof passes for every Δ, and so tells nothing |
| Choose the results after the challenge, now that they leave in their own frame | The challenge still hashes them, with the history up to `defer` |
| As the notary, open false shares to get the fingerprint of a related key | `Frozen::receive` checks the opening's MACs before a `Revealed` exists |
| Make a mask serve twice, now that the deferred bits end the last batch | `free` ends at `in_turn`, and `aside` starts at or after it. `take_aside` empties its range. `silent::bits` covers whole batches, so the moved lot has real random bits |
| Gain from the notary's dropping the inputs' MACs | The opening has hashed its own copy of them by then, and the check needs only keys |
| Stall to hold the notary's memory | The keys are grown only once the proof is in the inbox, and are dropped before the next wait |
| Read a tree from its corrections, now that `grow` omits the base keys | `Keeper::new` adds them before it sends or hashes the corrections. The only other caller discards them |

## Computing during the other's turn (1a096d21, ce2ef617)

| Attack | Why it fails |
|---|---|
| Leave a challenged group unfolded, and so unchecked | `challenge_lazily` folds the last one before it stores another. `check_notary`, the only way to a `Frozen`, folds first |
| Fold a group under another's seed, or reuse a transfer's key | `Challenged` holds its seed and its transfers, which are taken at the challenge. `test_part` folds what is pending before it reseeds |
| As the notary, commit after seeing the seed | The seed still follows `hear_with`. The borrower now even waits for the notary's commitment before sending its own |
| Shift the bits by the new order of draws | Own bits and the other's keys are on separate shelves, and the order on each is the same. Folding draws none |
| Read a label's content from the borrower's timing | The new flush follows a whole evaluation, as the flight did before. The work that moved has a public size |
| Skip bulk, now that AES leaves the pace changed | `check_notary` delivers and collects every parcel of the test by name |

## The rest

- `pack_strings` puts 240 values of 15 bits in 450 bytes, as `pack` did. Its cast assumes a little-endian machine, as the trees' bytes already do.
- `sigma`'s short cut takes only constants, and `constant` cuts off the bits that a 32-bit rotation leaves above the word.
- The first round's table is indexed by the public prefix and counter, as the hash map was.
- `Trailing` and `sure_data_len` read only records' lengths, and decide only when the borrower commits. A wrong guess can lose a proof, which is a known issue. The notary may see that choice in the timing, which the threat model already gives it.
- `Reader::from_table` leaves its targets unchecked, so it must never be given a peer's bytes. Its one caller passes a table that is built in.
- The model's new order signs under the same condition as the old. So it records the reordering, and is no evidence for it: the model has no Δ.

## Afterwards

[The first review](last-flight.md) agrees, and also took rules out to test the tests, which this one didn't. The 19 tests of the engine and the session whose names have `deferred`, `aside` or `tls13` passed, in a build of 28420ada.
