# One bad page kept `log recover` from taking sound attestations

**Found by** a model that tested the log's store.

**How it showed.** One bit flipped beside a key's registration, in a kept folder's first file of entries. None of that key's attestations came back, though the live log had the whole file.

**Cause.** Batches were judged against the kept ledger alone, and an entry whose verdict met damage was dropped.

**Fix.** The command reads a temporary shadow of the folder, in which sealed files are links. If it meets damage, it mends those files there, from the live log or from their own leaves. The catalog's hashes vouch for both. If a file can't be mended, the judge gets the files before it, and a list of all that can be read from there on.

A start now mends the end of its last sealed file from that file's leaves too, where it used to copy the whole log.

**Wrong guesses, and what was rejected.** Mending in place would change evidence, and fail on a read-only copy.

**Cost.** A damaged folder is read whole once. `$TMPDIR` needs room for its unsealed files.

**Tests.** `a_damaged_file_with_a_keys_registration_hides_none_of_that_keys_attestations`, `a_damaged_segment_lets_no_retired_key_attest` and `a_start_mends_the_end_of_the_last_sealed_segment`.
