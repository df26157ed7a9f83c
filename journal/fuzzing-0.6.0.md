# Fuzzing the parsers of 0.6.0

`fuzz/` had no target for anything added since 6dd4484a, and its shaped seeds were of version 3. A model that wrote none of those parsers added nine targets, and seeds of version 4 and of a browser's hello.

Most new targets pick one of a few fixed templates and mutate only the page. `closed_template` mutates both, and compiles each template, so it ran 20 to 30 inputs a second where `closed_json` ran 600.

## Runs

Each ran for 7 to 10 minutes on a shared machine of 32 cores at a load of 140 to 270, so it had a fraction of a core. The code was that of 0b4048ad, with the three fixes below for each second figure. The binaries and seeds were built with the commands of `fuzz/run`, and started one by one.

| Target | Oracle, besides no panic, 20 s and 1 GB | Inputs |
|---|---|--:|
| `outlines` (new) | Interpreter and readers agree, under a cheater's picks too | 45,623; 89,999 |
| `closed_json` (new) | The same | 189,454; 255,445 |
| `closed_template` (new) | The same, for any template | 20,870; 8,868 |
| `drafter` (new) | The same, for whatever is drafted | 47,155 |
| `tables` (new) | Rows are those of serde_json or the csv crate. Their order changes no verdict, and a dropped one breaks a count | 4,442,191 |
| `inflate` (new) | The limit holds, a round trip is exact, a cut stream is refused | 615,531 |
| `responses` (new) | A verifier reads the claim of whatever a trial accepts | 29,560 |
| `archive` (new) | A forged or missing object never gives other entries | 127,949; 172,744 |
| `notes` (new) | Only what witnesses signed counts | 2,013,909 |
| `shaped_claim`, `template` | With seeds of version 4 | 11,193 and 9,867 |
| `tls_client`, `tls_transcript` | With 20 pairs of a mode and a hello | 243,581 and 7,742,533 |
| `pipelines`, `pages` | | 2,316,312 and 219,593 |
| `proof`, `claim`, `capture` | | 161,898, 1,329,036 and 6,349,557 |
| `log_rpc`, `log_evidence`, `replica_folder` | | 19,294,809, 5,923,321 and 22,354 |
| `wire`, `relay`, `user_input`, `session` | | 16,721,481, 8,035,082, 3,425,707 and 386 |

`amounts`, `selectors` and `control` didn't run. Runs under 100,000 inputs were still finding new code, so they are samples. `archive` has no whole segment and unpacks nothing.

## Findings

The product never panicked, hung or exceeded the memory, and no reader accepted a page that the interpreter refuses. Three times it was the other way round, so a page passed the prover's checks and its readers then refused it. The interpreter now refuses each, and each has a test with its honest twin.

| Page | Cause |
|---|---|
| CSV whose first line is a row of a list of `all`, once an edit omits the titles, or in one branch of `{either}` | The row's pick is the line break before it, and there is none. Only a written outline's top level was checked |
| CSV in which an edit omits a counted row's last cell without a field | The count needs a byte that no value needs. That check wasn't repeated with the edits |
| Closed JSON with a new key that has half a surrogate pair | Its name has U+FFFD, which no reader matches with that escape |

Such pages still get no proof. For the first, the reader would need a pick before the file's first byte.

**Open, as in 0.5.0:** `bytes:3-20` of a body that starts with UTF-16's byte order mark is shown as UTF-8 if the mark is hidden. The bytes are the server's, and a range proves no field. `pages` no longer compares ranges of such a body.

## False alarms

- `outlines` first expected every set of edits that the aligner finds to be valid. The test for two matches refuses some, as specified.
- `pipelines` failed after 67 inputs, because it ignored the shapes that a verifier requires of hidden bytes. It now shares the verifier of `selectors`. It then found that only a reader that hides nothing takes `%%EOF` for a page's end, which is meant.
- libFuzzer's timer interrupts `fs::copy`, which stopped `archive` and `replica_folder`.

`pages` and `replica_folder` didn't run again after their last change, nor `pipelines` after the one for `%%EOF`.
