# A large issuer's revocation list couldn't be used

**Found by** a model that reviewed the verifier's assumptions.

**Cause.** Lists were read under the limit for settings and keys, 4 MiB, which is about 90,000 certificates.

**Fix.** They have a limit of their own, 256 MiB.

**Test.** The last step of `a_revoked_certificate_stays_revoked_…` in `crates/cli/tests/proofs/service.rs`, for the service and the command.

**Cost.** For two seconds after such a file changes, each request reads it again, as for any watched file.
