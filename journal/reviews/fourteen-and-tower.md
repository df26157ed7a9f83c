# Fourteen compressions and the tower S-box, against a cheating borrower

Model-reviewed, by a reader who wrote neither. The question: can a borrower (P) get the server's key or keystream before
its commitment is logged, or have a notary (N) attest what the bank didn't send? I found no way. This was a reading
and a run of the existing cheaters' tests; I wrote no new cheater. [The second reading](fourteen-second-reading.md)
takes a cheating notary, and found a gap in a challenge that I had passed over.

## What I tried

| Attack | Why it fails |
|---|---|
| Give step 7 the server's label, or step 11 another H3 | N verifies both inner hashes against its own copies, made from one H3, before the request |
| Commit false colours to make a state known | They only add an offset that P knows to a value that it doesn't |
| Get Δ from the release | It holds N's shares, a hash of MACs under P's own Δ, a scalar, a salt and a fresh seed. None depends on N's Δ |
| Choose step 11's bits after its challenge | The challenge covers P's base OTs, its commitments up to the inputs, and the results. P can't steer N's shares of the inputs |
| Use step 11's random bits twice | Both sides take them from the shelf once. `Keeper::only` shifts the base rows and keeps each group's hash |
| Open another fingerprint or IV | The opening is checked against the proved outputs' keys |
| Strip or swap the key digest, or relabel statement 5 as 4 | The signature and the digest each have a label for their version. The verifier compares the key digest, its absence included |
| Log or recover a second key digest | The log compares whole entries, and recovery carries and verifies the whole endorsement |
| Steer which records pass for tickets | That moves only the time of the commitment. The lender learns every record's true type |
| Plant half a record, now that `excuse` allows one | P no longer decrypts a byte before the release, so it reacts only to lengths |
| Read N's masks from the tower's strings | Each bit of a string has its own bit of a pad that P lacks |
| Speak last in a tower's flight | Each of N's messages has a fresh mask, and a stage's seed follows the commitments to its wires |

`schedule.pml` opens to each party what `session/src/v13` does. `forgery.pml` takes step 11 as an ideal guard, so it
says nothing of the proof's soundness.

## The changed tests

- The frozen notary's known issue needs a 5 KB request now. The short request has a passing test with the same 5 s.
- The last phases' extra second is a real loosening, for TLS 1.3 only. It pays for 23 KB more upload.
- Harbor closes on a client's close_notify, as real servers do.

## An upgrade from 0.4.0

By hand, with three replicas and three notaries of the released program, and banks of both TLS versions. Old borrowers
proved until their notary's turn, and new ones from the first new notary on. All 253 proofs verified, a third of them
with requests of over 6 KB, and the log's audit passed. A notary that was upgraded too soon stayed unready and named the
cause while three, two or one old replicas ran, and then became ready by itself. That refusal has no automatic test.

## A test that failed once

`a_second_notary_adds_no_session_to_those_that_a_login_needs_or_wastes` counted five connections for four sessions. Its
logs show a session that kept one of a notary's two threads for 1,036 ms, and a later one at the other notary. The likely
cause: the client's clock is simulated but the notary's backlog isn't, so it refused a hello of low priority. The test's
notaries now have 32 threads, and the assertions are unchanged. I didn't reproduce the failure: twelve unoptimised copies
of the old test on one core gave only timeouts.

## Not checked

The OT layers and the garbled gate; the tower's tables of constants and the AES circuit, beyond their tests; side
channels. I read the models but didn't run them.
