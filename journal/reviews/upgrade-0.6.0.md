# From 0.5.0 to 0.6.0 under load, by the guide

A model that wrote none of the project installed 938f156a, and upgraded a running fleet of 0.5.0 by the changelog and the guides.

**No proof failed during the upgrade, and all that 0.5.0 had stored opened. But the changelog's steps would have had lenders refuse old borrowers' proofs of income.**

## Method

Three replicas, four notaries, a relay and the test bank ran on one busy machine's loopback. Release 0.5.0 founded the fleet, and drafted and signed four templates: JSON, HTML, a POST, and income on six pages. It also wrote an amendment, a budget, an audit's state, a backup, and seven proofs with their captures.

Three loops of 0.5.0's `prove` ran under the first three templates, each time with a new login. They paused for 8 s between proofs while 0.6.0 was built, and for 0.2 s while nodes restarted. We upgraded the templates, the lender, each replica, the relay and two notaries. Three loops of 0.6.0 then joined, and the two pools together made about five proofs a second. The old loops ended before the last old notary did.

No browser, extension, phone or systemd unit took part, and no old borrower used the relay. The Kotlin package wasn't run.

## Results

| Check | Result |
|---|---|
| `cargo install --locked --git URL blindnotary` | Installs 0.6.0 |
| A fresh clone's demo and proof by hand | Both pass, the second on another port. The clone reused the installation's build |
| Borrowers of 0.5.0 | 456 proofs, 117 of them POSTs, and no failure. Of the 118 made while the replicas, the relay and two notaries restarted, the slowest took 2.2 s |
| Borrowers of 0.6.0 | 271 proofs, 60 of them POSTs, and no failure |
| Those 727 under 0.6.0 | Each is `valid`, the old ones with `--allow-open-template`, and each passes `log check` |
| `template upgrade`, `draft` and `sign` | All four templates carry over and prove |
| The seven stored proofs | All open. That of income is only genuine, as the changelog says. The other templates' reports gain a caution, and in JSON `beside` |
| The seven captures | `disclose` makes a proof from each. That of income is then `valid` |
| Keys, settings, tickets, the amendment, the budget and the audit's state | All work unchanged, as do `keys rotate`, `enroll` and `revoke` |
| `log audit`, with and without `--archive` | 1,523 entries are in order. `log archive` kept level |
| A restore from 0.5.0's backup of 450 entries | Works. `log recover` then took back 528 sessions from the archive |
| `trace` | Found the line of five failed attempts, from the command, npm and Python, at notaries and the relay. A sixth, whose bank refused the connection, had no line |
| The npm package and the wheel, each in an empty project | Both are 0.6.0, prove, and verify their own proof and one of 0.5.0. npm proves through the relay too |

## Findings

1. **A new lender refuses every proof by an old borrower under a template with a hidden date and a `from`.** That is the income template of 0.5.0's guide. The reason is `future`, even with `--allow-open-template`. The refusal advises a new proof, which fails alike, or `"future": true`, which 0.5.0 can't read. `template check` doesn't warn of it. The remedy is to give the old file a `to` that is an input, and to fill that with the day of the application. Proofs by 0.5.0 were then `valid`, and the changelog now has this step.
2. **`replica --fetch` calls a sound backup of 0.5.0 "damaged: it holds no log",** just after `--compare` has chosen it. Such a backup is a data folder, so it is copied and not fetched. The guide and [the reference](../../docs/spec/log-archive.md#backups-of-earlier-releases) now say so.
3. **The npm README's first example failed** with the kind `credential`, since it gave neither `willReview` nor `agree`. The second lacked them too. Both now give `willReview`, and both were run.
4. **Smaller things.** The Kotlin jar states no version. The npm package and the wheel name their licence, but lack its text. A new borrower at an old notary is told to "update this program, or list notaries of its release", though it is the newer of the two.
