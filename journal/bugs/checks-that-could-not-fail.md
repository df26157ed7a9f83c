# Checks that could not fail, and a test bank that panicked

**Found by** models that read the suites of 0.6.0 and tested its protocol.

| What | Cause | Fix | Shown by |
|---|---|---|---|
| `harbor --only tls13,aes256 --tickets` panicked | It resealed every record of TLS 1.3 with AES-128 and SHA-256 | The secret's length chooses the suite | `tickets_and_early_data_work_in_aes_256_too` |
| `.ci/dependencies` passed whenever the advisories' fetch failed | Any failure was taken for a machine with no network | It fails if their host answers, and otherwise says that it didn't check | Only the second branch has been run, since our machine can't reach that host |
| `.ci/arm` left out `mpc` | The second compiler was thought too old | It builds both crates | 50 more tests run under the emulator |
| `.ci/service` validated no report with a table | It had one sample | It checks 0.6.0's stored table too | The report was as described |
| Under `cargo test`, three tests asserted nothing | The simulated clock needs a process for each test, and silently stayed real | It fails and names cargo-nextest, which the README now requires | |
