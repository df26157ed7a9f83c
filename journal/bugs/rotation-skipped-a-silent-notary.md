# `keys rotate` succeeded while a frozen notary kept its old key

**Found by** a model that checked the fleet's history under faults.

**How it showed.** A notary was frozen for 3 s during the command. It signed with its old key afterwards.

**Cause.** The command went by load reports, which last 3 s.

**Fix.** The log lists the keys that were registered before the command and aren't retired, leased ones included. The operator retires those that are left after the live notaries have rotated. A notary whose key is refused already registers another.

**Wrong guesses.** Failing until the silent notary answers would never end for a pod that was killed.

**Cost.** A new request, so the command needs an upgraded leader. The list reads the whole index of keys, in 256 small jobs.

**Test.** `a_rotation_retires_the_key_of_a_frozen_notary_which_then_signs_with_another` in `crates/cli/tests/revoke.rs`, and its twin for a leased notary in `prove/leases.rs`.
