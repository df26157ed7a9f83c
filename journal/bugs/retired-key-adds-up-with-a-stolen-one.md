# A replaced replica's key added up with a stolen one

**Found by** models that reviewed the keys. With one old key of three, one that is in use and a notary's, a thief signed receipts of any date.

**Cause.** A receipt was refused only if *all* its signers had left, and keys got dates only once they made a quorum.

**Wrong guess.** We twice called this unfixable, since a restored log can let a retired key sign honest proofs. But that only means that a lender
can't know, and then it should refuse. The honest case can also be kept from arising.

**Fix.** Every revoked replica gets a date, and a receipt is refused if *any* signer had left over an hour before its session. A description names its
replica's key, and `restore` takes none from a revoked one.

**That wasn't enough.** A model that tested it only started the retired host again. It rejoined the restored log, and lenders refused 4 of 12 honest proofs.
So the epoch's file now carries those revocations, and each replica logs them at its start. `a_restored_log_shuts_a_retired_replica_out_before_anyone_publishes` shows it.
Another model found that our first version carried only dated keys, and the root key's machine has no dates. Its new key in the file also kept hosts
of the release before from adopting it, so they are comments now. And a leased name's revocation must not go along, or `revoke --publish` wouldn't
look for that name's other keys.

**Cost.** `trust.json` has version 3 from the first replacement on. If a retired host signs for a log that was rolled back without a restore, lenders refuse what it
signs until they have the file from the next `revoke --publish`.

**Tests.** `one_replaced_key_does_not_add_up_with_one_that_is_in_use` in `crates/cli/tests/revoke.rs`, and
`no_restore_is_signed_for_a_host_with_a_retired_key` in `restore.rs`. `retired_keys_that_a_restore_brings_back_lose_their_dates` had asserted that two
keys still sign a year later, though one of them was retired again. It now expects that of just the other.
