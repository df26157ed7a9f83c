# Stored data and packaging at release 0.5.0

**Problem.** Everything that a release stored must open in every later one. Before 0.5.0, a model checked that, and whether 0.5.0's own formats were pinned for the next release. It found one kind of stored data that no longer counted, a package that couldn't be made, and many formats with no sample.

## What was wrong

| Found | Cause | Done |
|---|---|---|
| The extension forgot 0.4.0's counts of lost sessions, so on the day of the upgrade a login could lose up to three more. One unrelated login in 16 inherited the count instead | 0.4.0's keys are decimal. `the_rows_of_release_0_4_0_still_count` used keys from a commit after that release, and computed them with today's code | `crates/flow/src/old_counts.rs` reads the real keys. The test has them as literals, from 0.4.0's formula run in Node |
| `cargo package` failed | Dependencies between our crates had no version | They have one. `publish = false` stays, so it takes `--exclude-lockfile` |
| Format 5 had one sample, of JSON | A shape's compiled readers are a part of the relation, so a change to those of markup or CSV would have broken stored proofs and no test | `v5-shapes` |
| No sample of `trust.json` 4, a backup, a roster's files, a registrar, the operator's word, or a data folder's small files | Most of those small files count as absent if they can't be read, so a changed layout would have been silent | `v5-fleet` |
| Data folder 3 had only its label pinned | | `v4-fleet` |
| The changelog missed four flags that `template new` has lost, two new versions, and that mending a template doesn't save its stored proofs | | Added, after comparing every command's `--help`, the settings, the metrics' names and the words in code spans of both releases' docs |

## The samples

Git shows that none of the 49, 62, 147 and 172 sample files of the four releases has been changed, moved or removed. Names are folders of `crates/cli/tests/fixtures`, and those marked * are in `crates/log/tests/fixtures`.

| | 0.1.0 (2d25561) | 0.2.0 (ee14c68) | 0.3.0 (9107858) | 0.4.0 (74d81718) | 0.5.0 |
|---|---|---|---|---|---|
| Proofs, with their statements | `v1` | `v2`, `v2-…` | `v3`, `v3-…` | `v4-template`, `-links`, `-neighbours`, `-selectors`, `-restored` | `v5`, `v5-shapes`, `statement-5` |
| Captures | `v1` | `v2` | `v3` | `v4-template`, `-redirect`, `-restored` | `v5`, `statement-5`, `v5-fleet` |
| Templates | none | `v2` | `v3` | `v4-template` | `v5` with an amendment, `v5-shapes` |
| `trust.json` | `v1` | `v2` | `v3` | `v4-trust` | `v5-fleet` |
| Keys and certificates | `v1` | unchanged | unchanged | `v4-fleet` | `v5-fleet` |
| Settings | `v1` | `v2` | `v3` | `v4-fleet` | `v5-fleet` |
| Operator's folder | `v1` | its `fleet.toml` | its `fleet.toml` | `v4-fleet` | `v5-fleet` |
| Data folder | `replica-v1`* | `replica-v1-marked`* | `replica-v2`* | unchanged | `v5-fleet`, `ledger-losses`* |
| Restored data folder | no form of its own | the same | the same | `v4-fleet`, `labels-v3.txt`* | `v5-fleet`, `label-v4.toml`* |
| An audit's folder | | | no sample | `v4-fleet` | unchanged |

Captures keep version 4 in 0.5.0. `v5-fleet` also has epochs, a change of seats, a roster's proof and key, a description, the operator's word, recovered entries, a backup, a registrar with two workloads, and a leased notary's session. A budget's file and the flow's counts are literals in their tests.

All of `v4-fleet` and `v5-fleet` was written by the real programs, but for `unchecked/`, which lasts only moments, and which we had its writer make. `lacked` was copied in from the same replica's later trouble.

The writers of samples are gone now that format 5 is released. So is the switch that could still rewrite those of format 4.

## Fresh data from the real 0.4.0

Its program founded three replicas, a notary and a relay, revoked a member, and restored the log. It then made four kinds of proof, with captures, at seven kinds of server: TLS 1.2, 1.3, AES-256, X25519, P-384, one that caches sessions, and one that stays open. All 28 were `valid` to it.

| Proof, seven of each | Under 0.5.0 |
|---|---|
| A whole body | `valid` |
| The demo's template | `valid` |
| One field, under `--url` | Only genuine, as [intended](only-genuine.md) |
| The example's HTML template | Only genuine, as intended. No flag makes it valid |

Each showed the same fields, and each capture gave a new proof that showed them too. We then upgraded the replicas one by one, with an old notary proving after each. `log dump` gave the same first entries, with one more key, and the old audit's folder and `client.toml` worked. That fleet went on through a backup, a restore, a seat that was declared gone, two recoveries, a change to five seats and a registrar. The audit passed on 93 entries, and `log check` found the 11 proofs that we gave it, one or more from each stage.

**Not tried:** fresh data from the three older programs, or an extension's real profile across the upgrade.

## Installing

Outside the checkout, both ran the README's proof by hand to `valid`, and the demo:

- `cargo install --locked --git file://… blindnotary`, at f39dc2b0.
- [From the crates' archives](../docs/spec/testing.md#packages), of that commit with the version set. They have no lock file, so this also built with freshly resolved dependencies, as far as the machine had them.

`.ci/roots` found no newer list of authorities.
