# `log recover` took a deposed leader's digest, though another folder had the confirmed one

**Found by** a model that examined what had been called a limit with no fix.

**How it showed.** A cheating notary gave one digest to a leader that was cut off, and another to the next leader, which confirmed it. A restore lost the session. Given both folders, the command logged the digest of whichever was named first. The session's true proof could then never be recovered.

**Cause.** Each folder was taken whole, with its unconfirmed batches, before the next.

**Fix.** Entries that a folder's ledger or its file `seen` shows to be confirmed are taken first, from every source. The rest follow, but for any session on which two of them disagree. That is reported as a conflict, and left to a proof or a better copy.

**Cost.** The unconfirmed entries of all sources are held in memory. An honest notary has one digest for a session, so it loses nothing.

**What seemed to have no fix.** Suppose that only the deposed leader's folder is named. Its bytes are the same whether the notary gave the next leader the same digest or another. In the first case the folder has the last copy of a confirmed entry, so leaving it out loses honest entries. Replacing it later would give a session two commitments in one log, which is what the log exists to prevent. The later run does report the conflict, which exposes the notary.

**Second fix.** The mistake was to treat all unconfirmed entries alike. A bare commitment has no proof, so leaving it out loses nothing, and it is now never taken. An unconfirmed attestation may have one, so the command names its session and exits with 1. It takes it only under `--unconfirmed`, which puts the one guess that can't be undone after the proofs. The cost is a second run for most folders of a killed replica.

**Tests,** in `crates/cli/tests/recover.rs`: `a_digest_that_one_folder_saw_confirmed_comes_before_a_deposed_leaders`, `neither_of_two_digests_is_taken_until_a_source_shows_which_was_confirmed` and `a_deposed_leaders_folder_alone_gives_no_commitment_that_lacks_an_attestation`, and the two whose names begin with `an_unconfirmed_attestation`.
