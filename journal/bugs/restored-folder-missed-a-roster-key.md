# A restored folder missed a stolen host's key in use

**Found by** a model that tested the operator's tools.

**How it showed.** With a `fleet/` from before `log seats`, revoking a replica that was down succeeded, and its key in the new roster went on serving.

**Cause.** [The check for that key](revoke-misses-roster-key.md) read only the folder, and only `enroll` kept certificates outside it. For the same reason [an issuer's name that was given twice](issuers-name-given-twice.md) still hid a key that an earlier release had enrolled.

**Fix.** Publishing, and every command that reads the root key, copies all certificates into `signed/`. `revoke` takes a seat's later keys from there. If it knows of a later roster and has no key of it for that seat, it fails and names the key.

**What is left.** A folder and a machine that have never heard of the change, or of the first issuer, can't know. Online, any replica that answers shows the change.

**Cost.** One small file for each member.

**Tests.** `a_folder_from_before_a_change_of_seats_misses_no_key_of_a_stolen_host` and `an_issuer_that_an_earlier_release_enrolled_is_revoked_with_its_namesake` in `crates/cli/tests/revoke.rs`.

At first it also asked for the key of a seat that had left and was being added again, as a model that tested the fix found. `a_seat_that_has_left_is_not_thought_to_have_a_later_key` shows that.
