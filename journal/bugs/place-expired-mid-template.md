# A template's later pages went to the back of the line

**Found by** a model that tested borrowers under load and faults.

**How it showed.** After a wait of 55 s and two POSTs, the next page queued behind younger borrowers, and the pages missed their minute.

**Cause.** A place expired 70 s after the first hello.

**Fix.** The first admission exchanges it for one with another label, the same rank and 470 s. Renewing it at every admission would let one holder stay in front for ever.

**Test.** `the_place_of_a_begun_proof_outlasts_its_wait_and_its_minute`, and the tests of places in `notary/admission.rs`.

**Cost.** A notary of 0.6.0 takes the holder of such a place for a newcomer.
