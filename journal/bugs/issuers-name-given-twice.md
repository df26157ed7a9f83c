# `revoke` missed the first of two issuers with one name

**Found by** a model that reviewed the code.

**How it showed.** A folder from a backup gave out an issuer's name again. `revoke` then revoked the second key, and succeeded.

**Cause.** The log never hears of issuers or operators, so the folder was the only record.

**Fix.** `enroll` keeps each certificate beside the root key and in the user's state folder too, and `revoke` looks there.

**Wrong guesses.** This had been listed as having no fix. But every enrolment needs the root key, so its medium sees them all.

**Cost.** A folder `signed/` beside the root key. It lacks what an earlier release enrolled, and what another copy of the key enrolled on another machine.

**Test.** `a_restored_folder_revokes_both_issuers_of_a_name` in `crates/cli/tests/revoke.rs`.
