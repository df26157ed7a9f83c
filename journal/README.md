# Journal

One file for each design decision: the problem, the options with their numbers, and why we chose. The figures are from the day of the decision; [performance.md](../docs/performance.md) has today's. [bugs/](bugs/README.md) has one file for each bug, and [reviews/](reviews) holds the reviews, all of them by models.

A decision is *current* if the product follows it, *replaced* if a later one took its place, and *rejected* if we tried the idea and left it out.

## The joint computation

| Decision | State |
|---|---|
| [Which protocol splits the keys](protocol.md) | Current |
| [Garbling: three halves in place of half-gates](garbling.md) | Current |
| [Table S-boxes or garbled AES](table-sbox.md) | Current |
| [The tower S-box](tower-sbox.md) | Replaced in part, by [short-towers.md](short-towers.md) |
| [Which way the borrower's check travels](linear-test.md) | Current |
| [Which local hashes need a proof](local-hashes.md) | Current |
| [Searching the key schedule's unproved hashes](substitutions.md) | Current |
| [Point conversion: three checked products, all made at set-up](point-conversion.md) | Current |
| [Correlated OT: tree depth, the check, and base OTs](softspoken.md) | Current |
| [Silent OT, and which code](silent-ot.md) | Current, but for the code |
| [A silent-OT code with one long shuffle](one-shuffle.md) | Current |
| [The notary's time in TLS 1.3: huge pages, transport and the roofline](notary-time.md) | Current |
| [More proofs from each core](cheaper-proofs.md) | Current |
| [The OT extension: fewer than ten AES rounds a block, and more trees](ot-speed.md) | Current |
| [Base OTs: a curve kernel of our own, and eight choices](base-ots.md) | Current |
| [Keeping the uplink busy during the round trips](overlap.md) | Current |
| [The slowest borrowers' wait](slow-links.md) | Replaced in part, by the next |
| [Far paths: the gauge, the plan and the first window](far-paths.md) | Replaced in part, by [short-towers.md](short-towers.md) |
| [The shorter session's waits, against its targets](session-waits.md) | Replaced, by [short-towers.md](short-towers.md) |
| [Measuring on the kernel's TCP](measuring-on-tcp.md) | Current |
| [Removing the leak to a guessing notary](bounded-leak.md) | Rejected |
| [Holding the bound on a notary's guesses](guess-budget.md) | Current |
| [Telling logins apart](telling-logins-apart.md) | Replaced, by the next |
| [Secrets are declared, and the caller keeps the count](declared-secrets.md) | Replaced in part, by [one-class-of-secrets.md](one-class-of-secrets.md) |
| [Doing the handshake before the login ends](ready-sessions.md) | Current |
| [The speed targets of 0.3.0, and which were missed](speed-targets.md) | Current |
| [Speed work that 0.4.0 leaves out](dropped-speed-work.md) | Current |
| [A model that a machine checks](symbolic-model.md) | Current |
| [Checking that no secret steers a notary](constant-time.md) | Current. [A model's review](reviews/branches-and-cuts.md) ran it, and found a branch on secrets |
| [Kernels: one source for three register widths, and AES without AES instructions](kernels.md) | Current |
| [Arm's kernels, and products in a browser](portable-kernels.md) | Current |
| [Cheaper arithmetic, with the same bytes on the wire](cheaper-arithmetic.md) | Current |
| [Computing while the other party has the turn](overlapping-arithmetic.md) | Current |
| [What the fixes of 0.4.0 cost a plain proof](cost-of-the-fixes.md) | Current |
| [What ending the leaks cost a borrower](cost-of-the-late-proof.md) | Current |
| [The timeline of a cold proof](cold-timeline.md) | Current |
| [Fewer round trips, and a plan for each path](fewer-round-trips.md) | Current |
| [Short towers, and a link that never idles](short-towers.md) | Current |
| [The search for far fewer bytes](fewer-bytes.md) | Rejected |
| [Labels as MACs, and a release that opens only keys](labels-as-macs.md) | Current, and [model-reviewed](reviews/shorter-sessions.md) |
| [Silent OT's encoder in place](encoder-in-place.md) | Current |
| [Leaner arithmetic around silent OT](leaner-arithmetic.md) | Current |

## TLS

| Decision | State |
|---|---|
| [The TLS client](tls-client.md) | Current |
| [TLS 1.3 in a split key schedule](tls13.md) | Replaced in part, by [fourteen compressions](fourteen-compressions.md) |
| [AES-256, X25519, and choosing a mode](suites.md) | Current |
| [Knowing when a response has ended](end-of-response.md) | Current |
| [Fourteen garbled compressions for TLS 1.3](fourteen-compressions.md) | Current |
| [Dialling the bank at admission](dialling-at-admission.md) | Replaced in part, by [far-banks.md](far-banks.md) |
| [Where a POST rests](where-a-post-rests.md) | Current |
| [The marker's answer in other records than at the rehearsal](marker-in-any-records.md) | Current, but for HAProxy's wait, which [two records](two-records.md) end |
| [A request in two records](two-records.md) | Current, and [model-reviewed](reviews/two-records-and-short-towers.md). [A later review](reviews/paging-holes-and-formats.md) widened what it assumes of a server |
| [AES-256 in TLS 1.3, and a browser's hello](a-browsers-hello.md) | Current, and [model-reviewed](reviews/two-records-and-short-towers.md) |

## Proofs and templates

| Decision | State |
|---|---|
| [Proving AES to a lender: a sumcheck instead of a witness per block](zero-knowledge.md) | Current |
| [Shapes inside the sumcheck: automata, and states committed once in eight bytes](scan.md) | Current |
| [Reading a whole page in zero knowledge: the table scan, and slots](table-scan.md) | Current |
| [Shapes: what a page must look like, compiled to a reader](shapes.md) | Current |
| [What a proof binds, and what it costs](proof-format.md) | Current |
| [Proving where a field is, while its surroundings stay hidden](disclosure.md) | Current |
| [Selectors that search, on pages that stay hidden](selectors.md) | Replaced in part, by [misleading-pages.md](misleading-pages.md) |
| [Refusing answers that are true to the selector and false to the lender](misleading-pages.md) | Replaced in part, by the next two |
| [What a template never mentions](neighbours.md) | Replaced in part, by [closed-rules.md](closed-rules.md) |
| [Closed rules for headers, other rows and caches, and what version 1 can't have](closed-rules.md) | Replaced in part, by the next |
| [Which claims need a template of version 2](version-1-claims.md) | Current, with the next |
| [Which proofs are only genuine, and why that is a refusal](only-genuine.md) | Current |
| [Files that may revoke something](unread-files.md) | Current |
| [Recording the markup around a field](html-patterns.md) | Current, but for the next |
| [Words beside an amount, and what a proposed pattern leaves free](words-beside-amounts.md) | Current, with the fixes of [a review](reviews/html-again.md) |
| [Amounts as the bank spells them](amounts.md) | Current |
| [Totals, long lists, and values that change by application](totals.md) | Current |
| [What `verify` requires unasked, and what `prove` keeps back](lender-defaults.md) | Current |
| [Who the server is, and how old its page is](server-identity.md) | Current |
| [Templates, and tying pages to one person](templates.md) | Replaced in part, by [drafts-and-logins.md](drafts-and-logins.md) |
| [Drafts that fail closed, and templates that can't take a login](drafts-and-logins.md) | Replaced in part, by the next |
| [A draft keeps only what its author chose, or two customers share](drafts-keep-nothing-unasked.md) | Current |
| [One check of what a proof discloses, and consent to the very text](consent.md) | Current |
| [Codes, consent, and evidence in place of guesses](codes-and-consent.md) | Replaced in part, by [consent.md](consent.md) and the next |
| [Honest pages against the rules on codes](references.md) | Current, with the next |
| [Tokens and links that no form gives away](members-and-evidence.md) | Current, but [a review](reviews/leaks-again.md) replaced its rule on a link that is a word |
| [Where the readers of format 1 live](format-1-readers.md) | Current |
| [Running a template's sessions](template-sessions.md) | Current, for requests that can't share a session |
| [One session for a template's requests](shared-sessions.md) | Current |
| [Reading several responses from one session](pipelined-responses.md) | Current |
| [The lender's proof in a browser](proving-speed.md) | Current |
| [Compiling shapes of markup](markup-shapes.md) | Current |
| [Joining shapes to templates and proofs](format-5.md) | Current |
| [Drafting shapes](drafting.md) | Current for JSON |
| [Drafting outlines](drafting-outlines.md) | Current |
| [Verifying from any language](verifying-service.md) | Current |
| [What a shape confirms, and what its errors tell](shapes-and-consent.md) | Current |
| [Drafts that hold less](tolerant-drafts.md) | Replaced by [drafting-outlines.md](drafting-outlines.md) |
| [Storing the reader of caches' reports](stored-cache-reader.md) | Current |
| [Which pages are fetched, and in how many sessions](paging.md) | Current |
| [Requests that aren't quite the page's](own-requests.md) | Current |
| [Freezing selectors](freezing-selectors.md) | Current |
| [A list of all rows closes its container](closed-containers.md) | Current |
| [A template reads pages with their secrets veiled](veiled-secrets.md) | Current |
| [A draft checks its own result](a-draft-checks-its-result.md) | Current |
| [How much of a cookie is veiled](covers-for-cookies.md) | Replaced in part, by [one-class-of-secrets.md](one-class-of-secrets.md) |
| [Two editions of the shape's readers](editions-of-shapes.md) | Current |
| [Leaks on the borrower's side that have no fix](leaks-without-a-fix.md) | Current |
| [Reading a page twice](reading-a-page-twice.md) | Current |
| [Misleading verdicts that a verifier can't prevent](verdicts-without-a-fix.md) | Current |
| [A draft holds what no sample shows to vary](drafts-hold-the-unseen.md) | Replaced by [drafting-outlines.md](drafting-outlines.md) |
| [What all samples share is held or put to the author](drafts-ask-about-the-unheld.md) | Replaced by [drafting-outlines.md](drafting-outlines.md) |
| [Saying that nothing else stands before a row](leads.md) | Current |
| [Safe defaults for templates that no draft of this release wrote](safe-defaults-for-shapes.md) | Current |
| [Splitting `proof` into layers](layers-of-a-proof.md) | Current |
| [A template that leaves part of a page unread is no longer valid by default](open-templates.md) | Current |
| [Two things that `--url` can't prove](what-url-cannot-prove.md) | Current |
| [What a certificate revocation list vouches for](revocation-lists.md) | Current |
| [Where the list of public suffixes comes from](public-suffixes.md) | Current |
| [Reading pages in their own charset](charsets.md) | Current |
| [Dates after the session](dates-after-the-session.md) | Current |
| [Closed JSON](closed-json.md) | Current |
| [Closed CSV](closed-csv.md) | Current |
| [Banks that read by POST](banks-that-read-by-post.md) | Current, and [model-reviewed](reviews/tables-and-posts.md). [A second review](reviews/paging-holes-and-formats.md) read the approval, and found POSTs that a list could change. [A third](reviews/last-changes-0.6.0.md) read the screen for every POST |
| [Headings and totals that passed](headings-and-totals.md) | Current |
| [Making `changed` cost a lender seconds](amendments.md) | Current |
| [Every transaction, twelve statements, and the choice of account](tables.md) | Current, [model-reviewed](reviews/tables-and-posts.md), and [tried by a model from the guides](reviews/statements-trial.md) |
| [One class for each value, and failing closed](one-class-of-secrets.md) | Current |
| [Outlines in templates, and freezing version 3](outlines-in-templates.md) | Current |
| [Outlines: accounting for a whole page of HTML or XML](outlines.md) | Current |
| [Checking finished drafts](checking-finished-drafts.md) | Current |
| [Which signs end a list](signs-of-an-end.md) | Current |
| [What no amendment covers](what-no-amendment-covers.md) | Current |
| [Wrong answers that templates and readers leave open](wrong-answers-left-open.md) | Current |

## Borrowers and browsers

| Decision | State |
|---|---|
| [Choosing a notary, and leaving one](failover.md) | Partly replaced |
| [Choosing a notary by predicted time](choosing.md) | Replaced in part, by [backlogs.md](backlogs.md) |
| [Leaving a slow notary or a silent relay](sick-notaries.md) | Current |
| [A link that pauses](pausing-links.md) | Current |
| [Reaching notaries and relays on port 443](reachability.md) | Current |
| [From the marketplace's page to a proof](borrower-flow.md) | Current |
| [The extension and the lender's page](extension.md) | Replaced in part, by the next |
| [What the marketplace's screens may take on trust](marketplace-trust.md) | Current |
| [The browser's wait](browser-speed.md) | Current |
| [A worker, and what is left of the browser's wait](browser-worker.md) | Current |
| [Hiding the browser's wait, and halving its module](browser-wait.md) | Current |
| [Python and Kotlin](bindings.md) | Current |
| [The client's retries as a state machine](client-machine.md) | Current |
| [One flow, for the extension and for apps](one-flow.md) | Current |
| [From a phone to a computer](phone-handover.md) | Current |
| [Hosting the flow in React Native, with no native code](react-native-host.md) | Current |
| [The native prover in React Native](native-prover-in-apps.md) | Current |
| [Templates of version 3 in browsers, and whole documents](shapes-in-browsers.md) | Current |
| [The flow in native apps](native-flow.md) | Current |
| [A slow phone's wait, memory and module](slow-phones.md) | Current |
| [Where a cold browser's time goes, and what its compilers cost](browser-compilers.md) | Current |
| [Threads in the extension, and a cheaper step back](browser-threads.md) | Current |
| [Proving a document by its server's key](documents-by-their-key.md) | Current |
| [The last of the browser's wait, and of the app's module](browser-finish.md) | Its sizes and memory are [out of date](browser-last-pass.md) |
| [Smaller modules, an earlier start and fewer copies of a document](browser-last-pass.md) | Current |
| [Where a slow phone's wait goes](phone-timeline.md) | Current |
| [A half-close ends a POST](a-half-close-ends-a-post.md) | Current |
| [What the flow and the packages leave as it is](limits-of-the-flow.md) | Current |
| [How a borrower learns that a notary is revoked](revoked-notaries.md) | Current |
| [Running 300 banks](many-banks.md) | Current |
| [npm's proofs are made in workers](npm-workers.md) | Current |
| [One gate before the steps that can't be undone](one-gate.md) | Current |
| [Asking a bank how long it waits](patient-banks.md) | Current |
| [A bank that is farther than the notary](far-banks.md) | Current |
| [What slow start costs a far borrower](slow-start.md) | Current |

## Notaries

| Decision | State |
|---|---|
| [Admitting sessions by real room](notary-admission.md) | Replaced in part, by [full-links.md](full-links.md) |
| [Admitting by what the link delivers](full-links.md) | Replaced, by [queue.md](queue.md) |
| [Waiting nearby, and working off a backlog](backlogs.md) | Replaced, by [queue.md](queue.md) |
| [Knowing when a notary has room](spare-room.md) | Replaced, by [queue.md](queue.md) |
| [Starting early must never end later](starting-early.md) | Current |
| [Regions, and two pools of notaries on one log](regions-and-pools.md) | Current |
| [Telling a slow borrower from one that holds a place](notary-deadlines.md) | Current |
| [Where a notary's sessions run](notary-threads.md) | Current |
| [The notary's processor time](notary-cpu.md) | Current |
| [The allocator, and the memory that a notary holds](allocator.md) | Replaced in part, by [around-the-arithmetic.md](around-the-arithmetic.md) |
| [One root, seats, and certificates of our own](trust.md) | Current |
| [What a revocation voids](revocation.md) | Current |
| [What limited the fleet](scale.md) | Current |
| [Simulating the fleet, and checking that on machines](fleet-simulation.md) | Replaced in part, by [backlogs.md](backlogs.md) |
| [The runs on 200 notaries](fleet-runs.md) | Current |
| [A real queue](queue.md) | Replaced in part, by [many-tenants.md](many-tenants.md) |
| [Telling a full link from slow borrowers](link-window.md) | Current |
| [An online registrar for notaries and relays](registrar.md) | Current |
| [The Helm chart](helm-chart.md) | Current |
| [The queue in three regions, on separate machines](regions-on-machines.md) | Current |
| [The floors under the queue's missed targets](queue-floors.md) | Current |
| [A flood by many tenants](many-tenants.md) | Replaced in part, by [sharing-a-backlog.md](sharing-a-backlog.md) |
| [A default for the link's rate, in place of discovering it](link-default.md) | Replaced, by [link-discovery-restored.md](link-discovery-restored.md) |
| [A flood on a link that is slower than its setting](slow-link-guard.md) | Tried, and taken out |
| [Discovering a link's rate again](link-discovery-restored.md) | Current. [A model's review](reviews/last-changes-0.6.0.md) compared its tests with 0.5.0's |
| [A window that opened on a link that was still full](link-window-reopens.md) | Current |
| [Borrowers whose notary or region is lost](displaced.md) | Current |
| [The fleet's targets, on one machine](fleet-on-one-machine.md) | Current |
| [The fleet at full size](fleet-at-full-size.md) | Replaced in part, by [fleet-side-by-side.md](fleet-side-by-side.md) |
| [Tenants' shares of the whole fleet](fleet-wide-shares.md) | Current, and [model-reviewed](reviews/shares-archive-and-monitor.md) |
| [The date rides on the append](date-on-the-append.md) | Current |
| [A ceiling on downloads, from their total](link-ceiling.md) | Replaced in part, by [link-pauses.md](link-pauses.md) |
| [Pausing downloads on a full link](link-pauses.md) | Current |
| [The sessions that a lost region takes with it](a-lost-regions-sessions.md) | Current |
| [Two builds at full size, on the same machines](fleet-side-by-side.md) | Current |
| [A notary's time outside the arithmetic](around-the-arithmetic.md) | Current |

## The log

| Decision | State |
|---|---|
| [A log of any length, in constant memory](log-storage.md) | Replaced, by [sealed-segments.md](sealed-segments.md) |
| [A log that ages: sealed segments in place of a database](sealed-segments.md) | Replaced in part, by the next |
| [An audit that forgets](rejoin-and-audit.md) | Current |
| [Receipts in a few milliseconds, and 10,000 attestations a second](log-receipts.md) | Current |
| [Keeping the log's tail under 50 ms](log-latency.md) | Current |
| [A receipt across regions](log-regions.md) | Current |
| [Where the time goes when the log loses its leader](log-elections.md) | Current |
| [Replaying the log's failures from a seed](log-simulation.md) | Current |
| [A replica that can't trust its own disk](log-recovery.md) | Replaced in part, by the next |
| [Waiting for every seat](wait-for-every-seat.md) | Current |
| [The root signs each restore](restores.md) | Current |
| [Noting a loss, and taking entries back](recovering-entries.md) | Current |
| [Replicas that are alive and of no use](grey-failures.md) | Current |
| [Knowing that a store is whole](store-integrity.md) | Replaced in part, by [sealed-segments.md](sealed-segments.md) |
| [Fuzzing a replica's data folder](damaged-folders.md) | Replaced in part, by [sealed-segments.md](sealed-segments.md) |
| [When the keys of replaced replicas stop counting](dated-retirements.md) | Current |
| [Disks that go forward](disks-that-go-forward.md) | Current |
| [Each loss begins a new origin](origins.md) | Current |
| [Finding a new leader, with 5,000 notaries](leader-search.md) | Current |
| [Changing the log's seats](changing-seats.md) | Current |
| [How a receipt names its roster](roster-records.md) | Current |
| [Notaries remember what the disks forget](notaries-remember.md) | Current |
| [Backups of a running log](live-backups.md) | Replaced by [the archive](archive.md) |
| [A continuous archive](archive.md) | Current, and [model-reviewed](reviews/shares-archive-and-monitor.md) |
| [What epochs and revocations leave open](limits-of-epochs-and-stolen-keys.md) | Current |
| [Merging trust files](merging-trust-files.md) | Current |
| [What no replica can know](what-no-replica-can-know.md) | Current |
| [Callers ask the other seats who leads](second-opinions.md) | Current |
| [Notaries sign their requests to the log](signed-requests.md) | Current |
| [The log's three crates](log-crates.md) | Current |
| [A monitor, witnesses, and a quicker audit](log-monitor.md) | Current, and [model-reviewed](reviews/shares-archive-and-monitor.md) |
| [A restart with ten billion entries' files](log-restart.md) | Current |
| [What idle notaries cost the leader](idle-notaries.md) | Open |
| [Reading an archive object by object](archive-object-by-object.md) | Current |
| [A receipt in one round trip to a quorum](completing-a-quorum.md) | Current |
| [Which losses an archive can prevent](losses-beside-an-archive.md) | Current |

## Testing

| Decision | State |
|---|---|
| [Measuring the wait](benchmark.md) | Current |
| [The fault tester](fault-tester.md) | Current |
| [No guard without a test](mutation-testing.md) | Current |
| [Fuzzing the parsers of 0.6.0](fuzzing-0.6.0.md) | Current |
| [A CI that can be trusted](ci.md) | Current |
| [Counting sessions in tests of real processes](test-clock.md) | Current |
| [The promises, checked for 0.6.0](promises-checked-0.6.0.md) | Current |
| [The promises, checked for earlier releases](promises-checked.md) | Current |
| [The targets of 0.6.0, and which were missed](targets-0.6.0.md) | Current |
| [The targets of 0.5.0, and which were missed](targets-0.5.0.md) | Current |
| [What the fixes at the limits cost](what-the-fixes-at-the-limits-cost.md) | Current |
| [Timing after the speed work](timing-after-the-speed-work.md) | Current |
| [Timing 0.6.0 against 0.5.0 and the baseline](timing-0.6.0.md) | Current |
| [The faults of 0.4.0, tried again](finds-0.5.0.md) | Current |
| [Stored data and packaging at 0.5.0](stored-data-0.5.0.md) | Current. [A model's trial](reviews/upgrade-0.6.0.md) upgraded a fleet to 0.6.0 under load |
| [Verdicts against the truth, at generated banks](generated-banks.md) | Its figures are those of [a deleted drafter](drafting-outlines.md) |
| [Our proofs beside TLSNotary's](beside-tlsnotary.md) | Current |
| [Promises that were narrowed or given up](narrowed-promises.md) | Current |
