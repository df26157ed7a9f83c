# Review: what is less strict than in 0.4.0

Model-reviewed, by a model that wrote none of it, from `74d81718` to `95d1d9a6`. It compared the promises, the threats, the argument's bounds, the fault tester, both simulations' tests and CI's scripts. Scripts listed every deleted test, every Rust test with fewer assertions, and every numeric constant that changed.

The five promises, the tester's time limits and the argument's table of bounds are unchanged, but for what follows. CI retries no test, and still runs every script that it ran. No Rust test that passed has become an expected failure under the same name. The newly ignored tests were behind a feature, and `.ci/interop` runs them.

## Weaker, and now restored

| Test | What had gone | Now |
|---|---|---|
| `no_seed_breaks_a_promise` | The seeds grew from 300 to 330, but new staged cases take a quarter of them. So the expected runs of random faults fell from 276 to 223 | 410 seeds give 278, on five jobs in place of four. That costs 8 more minutes of CPU, unoptimised |
| Recovery from a burst, in `fleet-sim` | It was checked from 175 s on stated links, and never on unstated ones, which were 0.4.0's workload | Both are checked from 125 s |
| One login loses at most three sessions across asks | `45b11187` accepted one to three | Exactly three, on the simulated clock |
| A POST gets the marker | `f2578b3b` dropped its count of attempts | Exactly one |
| Three tests of ready sessions | They slept in real time on a simulated stage, so on a busy machine the client saw little of the pause in which it might misbehave | They sleep on its clock |
| `pause outage` | It counted terms from the first that a poll saw, so it [could miss an election](clocks-and-origins.md) | It also hears of every candidacy from Raft's own log. Each of 12 seeds has one election |
| `OneTree` | Three staged cases forgot every signed tree, and one did so even after a restore | They forget only the last history's trees that no disk holds, and none after a restore. The 410 seeds pass, and so do 40 of each case |
| One rolled-back disk and one backup | Its successor put both disks back in the same way | It is back |
| Too little money | No test counted the connections that a relay would see (`45b11187`) | The bank must get none after the page. No real relay takes part |
| The argument | Format 5 had no steps, and claim 4 counted 32 sessions | Steps S1 to S4. With 64 sessions the last term is 2⁻⁵⁷, and the total stays |

## Still weaker, and not asked for

| What | Why it stays |
|---|---|
| Two notaries that collude need no longer serve the same request | **The number that must collude is unchanged.** No notary serves two sets, so spoiling k sets takes k, as did spoiling one request's k fetches. But [sets are proved apart](../format-5.md#several-notaries), so each cheat may now forge a different page. A borrower who has k cheats chooses its notaries, and could already give them every page |
| A TLS 1.3 session's last phases get 11 s, and not 10 | `928cb2ea` moved the proof of the server's key there, to save a quarter of the download. Its 23 KB take 0.7 s at the least rate, so 10 s would fail slow borrowers whom 0.4.0 served, after their POST had left. The second is added only after the log's receipt, so the wait for that stays 10 s |
| Java's default server may take two sessions for a template, where the test demanded one (`161c15dd`) | Its one thread waits on an idle connection, and the client opens those of its rehearsal and its lookup side by side. 0.4.0 did the same, so the test was eased and the product wasn't. A demand for one passed three runs of three under load, but would fail by chance. Opening them in turn would slow every borrower. Exactly one is demanded with threads |
| No browser in CI loses its notary or relay in mid-proof (`9eb96e65`) | The client's machine and the npm package have twins for five of the six cases. The sixth, a slow relay, has [a native test](#a-slow-relay) |
| A token that only the page hands out, shown in pieces by several selectors, is no longer refused as one code | The threats list it. Under a template, each shown text needs consent |

## Weaker, as the release's own rules demand

| Rule | What it gave up |
|---|---|
| The log waits sooner than lose an entry | After an outage with a dead or emptied seat, it needs the operator. The tester and the simulation give that word, within the old time limits |
| The root signs each history | A notary or relay may write one public file |
| Secrets are declared | A secret that only the page hands out is no longer refused by its name. It needs consent, and without a template only if it looks like a code. A short value of the query or body needs consent where its name got it refused. A PIN in a cookie or path, or a password of 22 characters, may lose three sessions unless declared. The search needs 15 characters of a login, where it needed three quarters, which is more only below 20 |
| The same | More requests have no failover, so the tester declares its secrets `random`. None of its jobs has a limit of one |
| Oldest first | A burst's waits are usual again from 125 s, and not 45. The tests of serving newcomers first are gone |
| A registrar; a marketplace's app | A thief of the registrar's key or credential can become a notary. The app can read the login |
| Upgrades go from the last release only | The tests of older peers are gone |

## Edits of tests

| Commit | Verdict |
|---|---|
| `1b74b0f1` | Sound. The test of places now demands a refusal of the very next hello. The other two edits keep a test's set-up clear of a listed known issue: a founder that dies early, and idle sessions on an unstated link |
| `97e2f7f0` | Stricter. It now asserts that the cut fell in the set-up |
| `c4024594` | As strict. Twenty presses of Tab must still reach the button |
| `34bed1f8` | It repeats the staging, and no check: a broken promise in either try ends the run. It does make "10 of 20 seeds are staged" easier to meet. All 20 now reach the last step |
| `b2dc862d` | Weaker, and since undone: `6fad62e5` has the exact counts again |
| `27b00126` | It eased no test. `53e5b409` let the relay's opening message pass the gate, and holds it to a ticket, a host and a port. 0.4.0's test also let the relay be dialled before the count was stored |
| The simulated clock | Stricter on counts, since three loops of retries went. Its 93 tests no longer see a step that computes for too long, or a timer that fires during a computation. The fault tester and the browsers keep real time. `9058182e` gave one test a link, without which no set-up would take time |

Two known issues now run more seeds, which makes them harder to call fixed. I suspected that the frozen leader's hundred seeds hid a rarer failure, but 24 of them fail, two among the first ten.

## A second reading

Another model read `365ea42b` and `af802470`, and ran their tests on an overloaded machine. Each is stricter than before, and passes. The count of random runs is right: 410 × 0.92 × 0.8 × 0.92 = 278. That model made the last five restorations above, and [a third](#a-third-reading) checked them.

It matched the vanished tests of faults, promises, cheating and logins to today's by name, and read about twenty whose successor wasn't plain.

| Gone | Successor |
|---|---|
| Counts of lost sessions, and PINs | `client/tests/secrets.rs`, `cli/tests/prove/logins.rs`, `flow/src/tests/counts.rs` |
| Ready sessions, spares and regions | `client/src/machine/tests` |
| Restores, old disks and what notaries remember | `log/tests/cluster/{histories,rollbacks,remembered}.rs`, `cli/tests/restore.rs` |
| Tokens in paths, headers and shown holes | `proof/tests/honest/consent.rs`, `proof/src/tests/templates/{consent,codes}.rs` |
| A link beside a client's certificate | `proof/src/tests/templates/links.rs` |
| The browsers' hostile and failing cases | `flow/src/tests`, `cli/tests/prove/flow`, `web/test/flow.test.ts` |

## A third reading

A model that wrote none of them checked the corrections that followed [the fault runs](../promises-checked.md#for-release-050), against the failed runs' own records. **Each of the three failures was the tester's error.**

| Commit | Evidence | Verdict |
|---|---|---|
| `14b2ccfe` | Four relayed jobs hung, and the tester's own socket panicked four times. The browser's `poll_write` never fails | As strict |
| `22ee838c` | The one replica that never recovered had been taken back to 0.4.0, which the changelog rules out | It was weaker in two ways, and is mended |
| `577f4436` | The session was relayed, sent no request, and ended as a relay was killed. Its notary had reached the phase `check`, so it had the commitment | Stricter: the order of commitment and release is now checked in such sessions too |

The fault `upgrade` now empties one replica of each release at every mix. This release verifies each proof of 0.4.0 against the bank's balance, and every final log must hold its attestation at its index.
One run of `upgrade,upgrade-notaries`, on a debug build at one borrower a second, kept every promise and time limit with 170 such proofs. The new check fails on a doctored record. No other model has read this change.

The extra `Attesting` misleads no listener. The retry machine and the login's budget never read progress. The command and the benchmark match other steps. The flow and the packages only pass on its name or text, which is true.

### The independent checker

| Correction | Verdict |
|---|---|
| The bit that announces a key digest | Stricter, since the proof must hold that digest too |
| Waiting for `status` before `log recover` | As strict. The wait is bounded and judged |
| Closing the WebSocket after a reset | A browser does that. The ten long waits still can't be traced to it |
| The checkpoints that a rollback of every disk loses | Sound. The snapshots had 8 entries and the copy 11, and the stopped log showed no checkpoint beyond 8. A false checkpoint is caught before the snapshots, during the stop and after the restore |

The checker also excused a bank's wait of 30 s behind a relay whose region was cut off. None of the records on optimised builds needed that, and it is gone.

### Planted faults

`eeca85e6` and `9693a5d5` only tighten checks. `b770af7e` and `c8815db3` change no test.

| Fault, put into the product and taken out again | Result |
|---|---|
| A replica that starts stands for election twice | `pause outage` counts 3, 5 and 3 terms on CI's three seeds, where the test demands 1 |
| A resumed log keeps the first origin's prefix | `OneTree` breaks in 16 of 16 seeds of `restores`, 4 of 22 of `rollbacks` and 2 of 22 of `reseat-rollbacks`. The old waiver forgot every tree in that last case |
| A replica names the first origin after a loss | A wrong guess at how to break `OneTree`. In 6 of 12 seeds `Resumes` broke first, and the others passed |

### A slow relay

`a_proof_outlives_a_slow_relay` uses a real relay on the simulated clock, with 0.4.0's 2 Mbit/s, 32 KiB page and padded cookie. That test set no time limit, and demanded the proof. This one also demands the right balance and a single attempt. It has one relay, and neither a browser's socket nor that test's shaped home link.

## Not checked

189 names of Rust tests are gone, and about 50 of web tests. Those of drafting, admission and revocation lists weren't traced. The rows on secrets come from the two specifications, and weren't run. I ran no browser, and read only the tests and scenarios of `fleet-sim`, not its model of costs.
