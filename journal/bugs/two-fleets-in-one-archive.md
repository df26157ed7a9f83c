# Two fleets could start archives in one place

**Found by** a model that reviewed the archive.

**How it showed.** By reading: each saw no `archive.toml`, and wrote its own. A tester also saw that one flipped bit in that file's root key barred the archive's own fleet for good.

**Cause.** The file was read and then put, and was believed above the signatures.

**Fix.** It is put only if there is none, and read back. A store that ignores that condition leaves a short race, which the archiver's next check notices as damage. A wrong key is mended if the pieces are this fleet's.

**Test.** `a_place_goes_to_the_first_fleet_whose_label_is_mended_if_it_changes`.
