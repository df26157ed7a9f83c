# Last review, as a cheating notary

Model-reviewed, by a model that wrote none of the code, at `a997332`. It is no audit. The question was whether a notary, on or off the server's link and perhaps with a lender or a relay, can get the login, the page, or more guesses than [the bound](../../docs/security.md#the-bounded-leak) allows. Most of the time went to what had changed since [the earlier reviews](notary.md): silent OT's memory, the stock of committed bits, the paths for WebAssembly, the worker, and shared hints.

Nothing was found in the joint computation. Both holes were in the count of lost sessions.

## Findings

### 1. A login outside Cookie and Authorization had no count across calls (medium, fixed)

A client knew a login only by those two headers. With an `X-Api-Key`, or a token in the query, the path or the body, each call got three sessions of its own, and any number could run at once. A template whose holes were in no cookie or header had the same fault. Five calls side by side gave a guessing notary 15 sessions, not 3, and a template's second call gave it 3, not 0.

| Fix | Verdict |
|---|---|
| Without those headers, hash what the search for credentials finds, or all of a template's values | Chosen. The client and the proof then agree on what a login is |
| Hash the whole request | Three lost sessions would shut a client out of a public page for good |
| Count by each value, as the extension does | It would also cover cookies that change. But a client sees every cookie, not only a template's, and never forgets. A device's cookie would shut out fresh logins, and a service's own key all its customers |

Tests: `a_login_that_is_no_cookie_is_counted_across_calls_too` and `a_templates_login_in_a_query_is_counted_across_calls`. Both failed before the fix.

### 2. In JavaScript, a proof didn't say that it had lost sessions (medium, fixed)

A notary can fail two sessions and serve the third. The command then advises a new login, and the Rust result has the count. The package's result had neither, unless the caller gave `sessionsLost`. So a program that followed all advice gave the notary two failures in each process or page load, without end. The result now has `advice`. Found by reading; the test is "a proof advises a new login once the old one has lost a session, unless the caller counts".

### Low

| What | Done |
|---|---|
| The count across calls starts again when any cookie changes, and a page's count isn't a template's | Stated under N5. The advice of each call covers it |
| For a single page the borrower hangs up after making the lender's proof. So the notary can time that proof, which depends on the page's shape as well as its length | Added to the leakage. Not measured |
| No cheater met the check of the trees on the path that keeps its MACs, which only WebAssembly takes | `a_false_correction_at_any_level_is_caught` takes both paths |
| A proof's salt and its forest came from one seed on a fixed stream, so one search served all proofs | Fixed meanwhile, by `540e630` |

## What held

By reading. The tests of `mpc` and `engine`, with their cheaters, also passed on the sliced portable kernels, which multiply by buckets as WebAssembly does.

| Attempt | Why it fails |
|---|---|
| Hide a false tree in a kept batch | Both paths weigh every group, and the MACs reach the shelf only after the check |
| Get a MAC twice, now that pieces are freed and made again | A lot is still used up by its reading. A voucher makes only a notary's keys again, for the same masks |
| Get a pad twice, now that a stage's wires are three views | One `Transfer` counts its tweak across them |
| Choose the weights that index the buckets | They are hashed from the notary's own message. The leaves are only added, at addresses that the weights give |
| Time the new shuffles or the bitsliced products | Addresses and branches follow from the fixed permutations and from lengths |
| Have one forest opened twice, by failing an attestation or through two calls | A proof takes the head start whole. A late piece of the worker's has another seed's label |
| Plant a hint for another notary | A refusal is kept under the name in the refuser's certificate |
| Stretch the count through spares, other modes, pauses, redirects or lookups | A session announces nothing without a stake. It is uncounted only before that, or once the release and every tag have passed |
| Feign a slow or a fast link | That chooses between settling and dialling again. Each hello has a fresh random, and no key share leaves twice. The forecast was read before it landed |
| As a relay, use a connection that is opened during the login | It learns the name, which the survey told it, and when the bank's page is busy, to ten seconds |
| In the extension, have the tab closed in mid-session | The sessions are written down as lost before they begin |

## Tests that were replaced

All were read, and none was run for this.

| Commit | As strict? | Was the old one wrong? |
|---|---|---|
| `ed3c3b2` | Yes for the promise: every connection to a bank is timed, and timing none fails. On a weak link nothing now bounds the time across two dials | Yes. It counted the time between a hang-up and the next dial as the bank's wait |
| `e67d88c` | Stricter. A POST that keeps its session is still exempt from the 5 s, as before | It was too lenient: a distant replica's silence excused a stall |
| `c1860e2` | Yes, with the same wrong clocks. It dropped two sequences, which `7aafd9e` restored: wrong clocks at different seats of one log, and a cut in the middle of a seat's handover | Yes. One checked nothing unless the replica became a follower, one nothing if seat 0 led, and one slept against an expiry |
| `b84cd57` | Yes. It only adds a deadline | No, but it could hang |
| `6b5949a` | It replaces nothing, and adds a test | No. The product was changed, not the test |
| `9fa4d0a` | The same cases and assertions | No |
| `ae95bad` | Stricter. `HARBOR.test:443` must now be refused, and a true time replaces 0, at which no proof was too old | Yes, both expected what is now refused. Release 0.1.0 sent ALPN and the plain Host by default. Its proofs with a typed `Host` of another spelling now fail `--url` |

## Not checked

- Compiled code, WebAssembly's included, and any timing by measurement.
- The worker in a browser. Its copies of the seeds, and JavaScript's of the pieces, aren't wiped.
- The circuits, the conversion, the folded test and the key schedules, which hadn't changed. Certificates, the relay, the notary's service and the log.
