# Bugs, by mechanism

Each file says how a bug showed, what caused it and what was done. Before you change a mechanism, read its section: a long one means that the mechanism was guessing. The open bugs come first.

## Open bugs

[The manual](../../docs/known-issues.md) has every open bug that loses data, gives a wrong answer, leaks or halts. These are the rest, with the journal's entries on some of those halts. Most have an expected-failure test named `known_issue_…`.

### Proofs that fail or wait

| Symptom | Remedy | Journal |
|---|---|---|
| If a picked row's id fills a later request, a row that isn't on its list's first page gives no proof | Give its id with `--var` | |
| A POST takes 60 s at [a few kinds of server](../../docs/spec/prove.md#the-end-of-a-response) that keep the connection open, such as one whose page pauses behind HAProxy in TCP mode | Mark it `repeatable` if it only reads, or set `ends_after_silence_ms` or `--max-time` | |
| A link of 6 Mbit/s needs [20 to 40 s](../../docs/performance.md#one-proof) | Prepare the session during the login | |
| A long list gives no proof if its pages exceed the bank's rate limit, take over a minute, or have over 2 MiB together. If [a cookie or an unusual header](../../docs/spec/shaped-proofs.md#documents-by-their-key) comes with a document, it may have just under 4 MiB, and 3 MB take 13 s in Chromium's extension, and longer elsewhere | Put the bank's filter or a larger page size in the template. For a document, use `prove --reveal body` | |
| At a bank that keeps its connection open, a POST's proof is lost if its page pauses at a misleading place and the server gives up at a half-close, or if the bank takes no marker and a GET beside it takes over 15 s | Declare it `repeatable` if it only reads | [More](two-bytes-passed-for-close-notify.md) |
| A POST fails if its page holds a whole HTTP status line and the bank closes unannounced | Declare it `repeatable` if it only reads | [More](post-lost-to-marker.md) |
| A POST within about 60 bytes of the limit of 16,384 waits 60 s at such a bank. A rate limit of under one request a second, with no burst, turns a POST away after its rehearsal | Declare it `repeatable` if it only reads | [More](rehearsal-spent-a-rate-limit.md) |
| A genuine proof of your own bank can use the verifier's whole limit of effort | Lower `--jobs` | [More](small-proof-stalls-verify.md) |
| A login far above its `usual_length`, or with none above 4 KB a session, needs a second download | Raise `usual_length` | |
| Pages by a cursor that isn't `stable`, or with shown rows, take a session each, so a long list can miss its minute | Ask the bank for longer pages | [More](long-list-by-cursor-gave-no-proof.md) |
| A 10 KB request on a fast, distant link [takes 5% longer](../targets-0.5.0.md). No test | None | |
| With Rust 1.95, an app's module is 0.4% over its target of 2.5 MB | Build it with 1.96 | [More](module-outgrew-its-target.md) |
| Some borrowers with under 1 Mbit/s fail | Use a faster link | |
| A notary or relay that freezes at the end of a TLS 1.3 session costs a second download, which takes a long request's wait past 5 s | None | [More](sick-relay-over-five-seconds.md) |
| A notary whose `bandwidth_mbit` is thousands of times too high admits a whole burst, so others wait up to 32 s and a bank up to 28 s. The fault `full-links` used to have that setting, and failed with it. No test | Set it to what the link really sends | [More](../promises-checked-0.6.0.md#the-failures) |
| Unless `bandwidth_mbit` is right, a flood's first sessions on a narrow link take minutes. A few are lost | Set it to what the link really sends | [More](../link-pauses.md) |
| Sessions with a guessable secret run in turn, so two pages of over 30 s each don't lie within their minute | If it is no secret, add `--secrets random` | |

### The log

| Symptom | Remedy | Journal |
|---|---|---|
| `log recover` took 385 sessions a second across regions on a busy machine, where its target is 1,000. No test | Give it only the proofs from around the loss | [More](slow-signer-stopped-recover.md) |
| If most replicas' disks take over 100 ms to sync, losing the leader can pause the log for more than 2 s, and at 400 ms for 4 to 12 s. At 2 s, proofs fail | Give replicas faster disks | [More](slow-syncs-halt-the-log.md) |
| If the quorum needs a follower whose disk keeps it from signing for seconds, the leader hands over in vain. No test | Give replicas faster disks | [More](claims-held-up-heartbeats.md) |
| A follower that is short of cores catches up slowly under load: 22 s for 7 s of 3,000 attestations a second. No test | Give each replica cores of its own | [More](follower-caught-up-slowly.md) |
| The log stops sooner than risk a loss. A new log needs all its replicas. After a power cut with a dead host, an empty disk or a damaged folder, it waits for that replica | Bring the replica back, or [declare it gone](../../docs/log.md#when-the-log-waits-for-a-seat) | |
| After three handshakes that a replica's address accepts and doesn't answer, a notary waits up to 1.5 s before it dials again, or 6 s if it was turned out. That delays it only if this replica becomes its one way to the leader. No test | None | [More](../reviews/last-changes-0.6.0.md#found) |
| If syncs take 1 s, a crash in a new log's first seconds can cost over 30 s. After a refused candidate, slow replicas can wait out an election that is already lost | Give replicas faster disks | [More](untraced-seeds.md) |
| Replicas' signed promises to adopt a restore that was later given up can be joined into a proof that halts the log | Restore the log | [More](../limits-of-epochs-and-stolen-keys.md) |
| Rehearsing a restore with the real root key ends the live log once anyone who saw it calls. So can an unused record with the number of a restore that began | Test a backup with `replica --compare`, which signs nothing | [More](../limits-of-epochs-and-stolen-keys.md) |
| `restore` counts only keys whose certificates are in the fleet's folder or beside the root key | Keep that folder whole | [More](restore-into-more-seats-forked-the-log.md) |
| If thousands of notaries lose their connections at once, they may be slow to return: 5,000 stand-ins that shared two cores took 16 to 24 s. They now back off, and [on 24 idle cores](../timing-0.6.0.md#the-log) took 1.3 s | Give the replicas cores of their own | [More](../idle-notaries.md#a-fleet-that-reconnects-all-at-once) |
| Of three replicas, one dead and one restarting are enough to halt the log | Run five | |
| Shrinking away from two dead seats of five halts the log at each restart. So a log of three pauses if a replica was replaced during the change | Replace the dead seats first | |
| In a log of two seats, a clock that lost part of an outage holds log time back by that part | Mend the clock | [More](slow-clock-held-two-seats-back.md) |
| A new log that crashes before all of its first replicas have joined waits for the missing seat | Run `log declare-gone` | [More](new-log-crashed-before-a-founder-had-a-batch.md) |
| A seat that starts twice from one backup halts the log if the power fails before it catches up. No test | Run `log declare-gone` | |
| A backup with entries that were never confirmed can raise the `lost/` alarm | Run `log recover` on that folder | |
| The signers of a replica's checkpoints vary, and one replica's tiles can lag another's checkpoint | Read both from one replica. `log monitor` signs under one key | |

### Load

| Symptom | Remedy | Journal |
|---|---|---|
| Among hundreds of tenants, those within their share wait in a flood too | Add notaries | [More](../many-tenants.md) |
| A burst delays its tenant's later borrowers until it is served | Add notaries | [More](burst-delays-later-borrowers.md) |
| A holder of many tickets, or of one that its tenant's borrowers share, who saves up places and shows them from many addresses, keeps that tenant's other borrowers out | Give each borrower one ticket of its own | [More](ticket-without-an-id.md) |
| A fleet [under load](../../docs/performance.md#load) misses [its targets](../targets-0.5.0.md#a-fleet) for waits, goodput and capacity | Add notaries | [More](waits-near-capacity.md) |
| When the leader's region is lost, the log can pause for just over 2 s, and a borrower elsewhere can wait just over 5 s | Leave spare notaries in each region | [More](lost-region-over-five-seconds.md) |
| At 80% load, a region that is silent for 8 s can cost a borrower just over 10 s. In the simulator about one seed in 80 does that | Leave spare notaries in each region | [More](far-borrowers-waited-longest.md) |
| On real machines, a flood of three times the capacity failed small tenants' borrowers too, and at 80% load 4 to 5% went to another region. From cold, a notary that dies just before its challenge costs the login a session | Add notaries | [More](left-open-in-admission-and-failover.md) |
| In a mild overload, all but the smallest tenants wait up to 4 s in line, and the largest bears the rest | Add notaries | [More](small-tenants-shared-a-backlog.md) |
| In an upgrade that changes the protocol, old and new notaries can't take each other's overflow | Leave spare room in both pools | [More](old-pool-cannot-overflow.md) |
| In a flood by dozens or hundreds of tenants, 1 to 4% of borrowers wait over 4 s in a notary's line and are then refused | Add notaries | [More](hello-waited-in-vain.md) |
| Two notaries that lie together can delay a borrower by one hint, of up to a minute | Revoke them | [More](two-notaries-took-turns.md) |
| One ticket's flood at several notaries makes its tenant heavy, and a flood whose hellos all have places isn't seen as one | Give tickets a short life | [More](one-notary-made-a-tenant-heavy.md) |

### Honest borrowers who are refused

| Symptom | Remedy | Journal |
|---|---|---|
| A series of statements that is shorter than its template asks gives no proof, if the bank has no list of them, since a proof can't hold a 404 | Add `"partial": true` | [More](a-series-could-stop-anywhere.md) |
| Some honest pages are refused under a draft from a list of definitions, a table with `rowspan`, or one with accounts in columns. No test | Use the bank's JSON | |
| In Firefox with first-party isolation, the extension doesn't notice a login at a bank whose page fetches nothing by script | Press "I've logged in" | [More](firefox-isolation-hides-cookies.md) |
| A row of markup is refused if it gains a tag outside its free cells, or if four or more of a tag's held classes change order | Hold less, or use the bank's JSON | [More](row-with-a-badge.md) |
| An older template of markup refuses a page with a wrapper around its row, or with any amount, even `9.00`, outside a list of all | Add `depth` or `other_amounts`, or draft again | [More](depth-was-optional.md) |
| Rows are called hidden after a hidden element that nests too deep | Use the bank's JSON | [More](hidden-menu-refuses-the-page.md) |
| A cap refuses a customer whose page omits the empty list of debts. Two sections of one table can't have a limit each | Give them one limit | [More](drafted-limits-refused-honest-pages.md) |
| A borrower whose outer list is empty, as with no credit card, can't meet a cap on the rows within | Give the outer list `"least": 0`, as the draft says | |
| A borrower with no debts is refused if the holder's name stands only in the list's rows. `prove` makes the proof, and only `verify` and `template try` say so | Take the holder from outside the list | [More](../open-templates.md) |
| An escaped digit isn't read, nor are exponents such as `50000e-1` and `5e003` | None | [More](exponent-is-not-read.md) |
| All rows of CSV or of a fragment can't be proved if the page has an accent, unless the template has `length_counts_bytes`. `template try` notices only if its own customer has one | Draft from a customer with an accent | [More](a-length-that-counts-characters.md) |
| In the extension and the app, two differing cookies of the login's name stop a POST | Clear the bank's cookies | [More](second-cookie-stopped-the-flow.md) |
| After the extension or the app restarts, one new login in 16 inherits an old one's lost sessions | Log in again | |
| A field's row after the text of a held table's last title gives no proof | Take it from elsewhere | |
| Two notaries refuse a document with a timestamp | Use one notary | |
| A page shown whole can hold a hidden number of the query by chance. `prove` then asks for consent | Add `--reveal-query` | |
| The phone package names a document's kind and size, and can't open it | Read it at the bank | |
| Under `--at-least`, a hidden amount is refused if a digit is a character reference, or a reference has no semicolon | Show the amount | [More](unusual-reference-in-an-amount.md) |
| A template that holds indices, as in Nuxt's payload, refuses customers whose indices differ, perhaps as falling short. Data in Next.js's App Router scripts can't be read | Use the page's HTML or API | |
| Under `--url`, a body of several JSON values is genuine but not valid if its type is one of JSON's | Use `--inspect`, and parse it yourself | [More](json-lines-cut-after-the-first.md) |
| A bank whose pages are cacheable for a minute or more can't serve a template of several pages. `template try` says so | Use one template per page, and don't add up money across them | |
| JSON that isn't UTF-8 is refused, and picks in nested lists give up after 2,000 sets. The phone package misses requests of frames, workers and `form.submit()`. The native packages can't agree by digest to a page with a fresh token. No test | Try each template where borrowers will use it | |
| Under `--url`, a PDF in chunks is only genuine. A stored proof under a root that has been removed is refused, and so is one that the log lost and that was dated over an hour ahead. No test | Use `--inspect`, `--cacert` and `log recover`, in that order | |
| The extension and the phone package can't page a POST by a cursor with letters, show a random id that comes only from the URL, or hold markup that repeats a cookie's word on a page that fills a hole or has a next page | Use the command, with `--allow 'POST HOST/PATH'` or `--show-credential NAME` | [More](../one-class-of-secrets.md) |
| After a failover, a template that shows a random code, such as a UUID, is refused | Try again, or add `--show-credential renewed` | [More](../one-class-of-secrets.md) |
| A held or read character is refused if it has three or four bytes in GB18030 or EUC-JP, or is of Big5's Hong Kong set. So is a class, an ancestor or a script's JSON beyond ASCII, in a page that isn't UTF-8. Only GB18030 has a test | Hold other text | [More](../charsets.md) |
| A harmless setting is taken for a secret if it fills a hole in one of the bank's own headers, or shares a cookie with a random code, as in `checking-UUID`. A page that repeats it where the template reads then gives no proof | Add the `--show-credential` that the error names | [More](setting-taken-for-a-login.md) |
| An amount with a no-break space between its groups is refused if the samples had a plain space. No test | Draft again, with that page | [More](closed-json-that-was-not.md) |
| A bank that compresses its page, though asked not to, gives no proof that hides a part of it | Show it whole, as [a document](../../docs/spec/tables.md), or with `prove --reveal body` | |
| Under an outline, a page gives no proof if the only row that would do has a value that its slot doesn't take, or if new markup leaves an element open. A list of `all` must be on one page, and `fewer_than` counts the rows of all its tables together | Draft again, with that page | [More](../outlines.md) |
| A document in zstd is refused as damaged if it has a skippable frame. No test | None | [More](../reviews/paging-holes-and-formats.md#low) |
| CSV gives no proof if a row of a list of `all` is its first line, or if it lacks a counted row's only cell without a field. Nor does JSON with a new key that has half a surrogate pair | None | [More](../fuzzing-0.6.0.md#findings) |

### Misleading messages

| Symptom | Remedy | Journal |
|---|---|---|
| A borrower whose only rows of markup differ in a held text, such as the currency, is told that the page has changed | Make that text a `word` | |
| If a bank respells a constant of JSON, borrowers are told that they fall short | Run `template try` | |
| The metric `margin` misses a cut link between two other replicas, and `ticket -o` can list a node that has just died | Ask `status` | |
| A notary's own page of the fleet doesn't know who is enrolled. Without relays it is neither green nor red, and after a revocation an idle notary's can be red until its first ticket | Ask `status` | [More](notarys-page-knew-no-members.md) |
| A bot filter that spares the home page is blamed on the login | Try the request with curl | [More](filter-blamed-on-the-login.md) |
| After a restore of the log, `revoke --publish` can advise revoking an honest pod that has a revoked one's name, if an earlier release revoked that, or if a restored `fleet/` is on another machine | Give `--root-key`, or take the name out of `unfinished.json` | [More](carried-thefts-were-misjudged.md) |
| If the restored backup's last sessions were dated ahead, `log recover` says that honest proofs are dated as a forger's would be | Give `--since` | [More](lost-interval-lay-in-the-future.md) |
| A report says only `turned_away` if a needed cookie was left out. No test | Run `template try` | |
| A row whose amount or date spells a declared PIN can't be taken, so its borrower may be told that they fall short | Add `--show-credential` | |
| Given a template whose inputs aren't filled, `verify` and the packages say that the proof was made from another template. Only the lender's page and the service name the cause | Run `template fill` | |
| For a table of several pages that names no account, `template draft` says that it needs `link_by_login` only after the last question, and names the key and not the flag. No test | Add `--link-by-login` | |
| The consent gives a token's page in the template's own terms, as in `the code after: name="csrf" content="`. The review of twelve statements has twelve raw ids above its Share button. No test | None | |

### Lax parsers and missing parts

| Symptom | Remedy | Journal |
|---|---|---|
| `template new` can't write pages by a cursor in a body, and with `--new-id` can write a request that `draft` refuses for lack of `no_uploads`. No test | Write `pages` by hand, and add `--no-uploads` | [More](../reviews/statements-trial.md#findings) |
| `template new --next` leaves out a login cookie that you don't name, if another hole differs between the two requests, and `draft` then says that the login has expired. No test | Name the cookie with `--hole` | [More](../many-banks.md#a-newcomers-trial) |
| A request such as `days=90` states no period for its table. Each file of a series is labelled as a page, and a table's totals name no currency. No test | Ask by two dates if the bank can, and put the currency in the table's label | [More](../many-banks.md#a-newcomers-trial) |
| A zstd frame's checksum and stated size go unchecked, and up to 4 KB may follow a brotli stream. TLS authenticates those bytes. No test | None | [More](../reviews/paging-holes-and-formats.md#low) |
| A witness's signature is read only in Ed25519, and C2SP recommends ML-DSA-44 | Choose witnesses that sign in Ed25519 | [More](../reviews/paging-holes-and-formats.md#low) |
| The dashboard has never been opened in Grafana. A model ran its queries against Prometheus | None | |
| The npm package and the wheel name their licence but lack its text, and the Kotlin jar states no version. No test | Copy the licence from the repository | [More](../reviews/upgrade-0.6.0.md) |
| `trace` may find no line for an attempt whose bank refused the connection. No test | Read the borrower's own error | [More](../reviews/upgrade-0.6.0.md) |
| The Helm chart needs IPv4, and gives relays no region | Edit its `_settings.tpl` | [More](../helm-chart.md) |
| A TLS 1.3 server may put any offered extension in EncryptedExtensions, even one that belongs in its hello | None | |

## Signs and currencies beside an amount

- [A page that was cut just before `DR` proved funds](cut-before-a-sign.md)
- [A minus that a character reference spelled was missed](dash-as-a-reference.md)
- [A debt proved funds](debt-proves-funds.md)
- [A footnote's digit joined an amount](footnote-joins-an-amount.md)
- [An element's number skipped the checks of its sign if it was read as JSON](number-read-as-json-skips-its-sign.md)
- [Pesos met a bound in dollars](pesos-meet-a-dollar-bound.md)
- [An overdraft met a lower bound if the borrower showed it](shown-amount-skips-sign.md)
- [A minus was missed past a drawn currency symbol, or past `zł`](sign-past-a-currency.md)
- [A hidden amount with an unusual reference was refused](unusual-reference-in-an-amount.md)
- [An honest word beside an amount was refused](word-beside-an-amount-refused.md)
- [A borrower who fell short was told that a row couldn't be read](euros-passed-for-an-unread-row.md)
- [Free text hid an amount's sign or meaning](free-text-beside-an-amount.md)
- [September's pay didn't count](september-is-too-little.md)
- [1998 was after 2027, and 0.3099 at most 0.30](short-years-and-cut-decimals.md)
- [Shown amounts and dates kept their escapes, and a prover could choose those](shown-spellings.md)
- [A salary of `1.25E7` didn't count](exponent-is-not-read.md)
- [A page's 50 could be shown as 50,000,000,000,000](exponent-taken-for-a-backslash.md)
- [An overdraft proved funds if its minus stood outside the amount's tag (partly open)](minus-outside-the-amounts-tag.md)
- [An overdraft proved funds if the author typed the amount without its currency](minus-before-a-held-currency.md)

## Lists, rows and totals

- [A count was compared with another list](count-of-another-list.md)
- [A total was proposed as another list's count](count-of-the-wrong-list.md)
- [One more step in a selector turned off the check of its rows](deep-selector-drops-a-row.md)
- [A filter took a rounded number for its constant](filter-rounds-numbers.md)
- [A loan proved funds if its amount was in JSON inside HTML](json-row-under-any-heading.md)
- [`:last-child` took an earlier row of a page that was cut](last-row-of-a-cut-page.md)
- ["No loans" passed as a plain value](list-as-a-plain-value.md)
- [A borrower's only loan counted as no debt if its JSON lacked the amount](lone-row-without-its-amount.md)
- [Money that was moved counted twice](moved-money-counts-twice.md)
- [A `null` row proved "no debt"](null-row-proves-no-debt.md)
- [A borrower whose list went on was told that they fall short](open-list-is-called-too-little.md)
- [A part of a list proved "none" or a total](part-of-a-list-proves-none.md)
- [A picked row could move under a heading that had an amount](picked-row-moves-under-a-heading.md)
- [A renamed class, key or value proved an absence](renamed-value-proves-absence.md)
- [A list of markup is empty once its rows' tag is renamed](renamed-tag-empties-a-list.md)
- [A list of all misses debts outside its place (open)](debts-outside-a-lists-place.md)
- [A repeated id counted the same money twice](repeated-id-doubles-a-total.md)
- [Another row, name or customer could pass for the one that was meant](rows-that-others-could-pass-for.md)
- [A row whose JSON was in a script could be missed](script-row-missed.md)
- [Shapes let a debt be left out, and old wrong verdicts came back](shapes-accepted-too-much.md)
- [A total passed the first rule on items](total-passes-item.md)
- [A row of totals was summed with the accounts](total-row-summed.md)
- [A limit on all rows checked one outer row](all-inside-a-picked-row.md)
- [A CSV row counted under other titles, and quotes hid rows](csv-sections-and-quotes.md)
- [An empty list proved a bound](empty-list-proves-a-bound.md)
- [A hidden or struck-out row proved funds](hidden-row-proves-funds.md)
- [A row that the borrower picked was reported as the page's only one](picked-row-not-reported.md)
- [Debts in a second list, or after an early end, went unread](rows-like-a-lists-own.md)
- [A title with a digit didn't end a section of CSV](csv-title-with-a-digit.md)
- [A hidden amount still counted in three ways](hidden-amount-still-counts.md)
- [A hidden menu refused every later row](hidden-menu-refuses-the-page.md)
- [A later section of CSV counted if a title started with a digit](csv-title-starts-with-a-digit.md)
- [A cap missed debts in other markup](debts-in-other-markup.md)
- [A struck-out amount counted if its row held a hidden part](hidden-part-excuses-the-row.md)
- [A loan counted as savings because it stood deeper in the same ancestor](loan-deeper-in-its-ancestor.md)
- [Honest borrowers missed a choice of rows, or got the wrong reason](nested-lists-and-flags-refuse-honest-pages.md)
- [With one page, the borrower could choose which page had "all" debts](one-page-lets-the-borrower-pick-it.md)
- [A refusal of a later page failed the proof, or was called too little](refusals-of-later-pages.md)
- [A spare end tag let a hidden row be picked](spare-end-tag-shows-hidden-rows.md)
- [A cursor that the borrower chooses wasn't reported](chosen-cursor-not-reported.md)
- [A cap missed a debt in a sentence, or with anything beside it](debts-in-sentences.md)
- [Without `depth`, a loan deeper in the ancestor still counted](depth-was-optional.md)
- [The prover fetched one account and proved another](fetched-one-row-and-proved-another.md)
- [A hidden heading named rows, and a named hidden place excused all](hidden-titles-and-places.md)
- [A limit covered only the card that the borrower picked](limit-on-a-picked-account.md)
- [A long list by cursor gave no proof](long-list-by-cursor-gave-no-proof.md)
- ["No payments" counted as a row](notice-keeps-a-list-open.md)
- [A total with two bounds could count a row twice](ranged-total-counts-a-row-twice.md)
- [A cap misses `USD 50000`, and amounts in scripts and attributes (open)](whole-amounts-and-scripts-outside-a-list.md)
- [The borrower can't choose which of several rows is proved](borrower-cannot-choose-a-row.md)
- [A rate after a sum makes its row a title (open)](rate-after-a-sum-is-a-title.md)
- [A capped export was proved whole](a-capped-export-was-whole.md)
- [A borrower's choice reached a whole list](a-choice-reached-a-whole-list.md)
- [A fee beside a direction was a refund](a-fee-beside-a-direction-was-a-refund.md)
- [A memo passed for a table's closing line](a-memo-passed-for-a-closing-line.md)
- [A partial table dropped a reversal](a-partial-table-dropped-a-reversal.md)
- [A payment from zero passed for a balance](a-payment-from-zero-passed-for-a-balance.md)
- [A series of statements could stop anywhere](a-series-could-stop-anywhere.md)
- [A table cut decimals](a-table-cut-decimals.md)
- [A table summed rows that moved no money](a-table-summed-rows-that-moved-no-money.md)
- [A table was whole without its page's second list](a-table-was-whole-without-its-second-list.md)
- [A table's days were UTC's](a-tables-days-were-utcs.md)
- [A table's signs and unit were guessed](a-tables-signs-and-unit-were-guessed.md)
- [An amendment chose a field's value, or which rows count](amendment-chose-what-counts.md)
- [An amendment of JSON dropped a debt, or let a loan count](amendment-of-json-hid-a-debt.md)
- [An amendment loosened a flag that the author held](an-amendment-loosened-a-held-flag.md)
- [An amendment loosened a table's role](an-amendment-loosened-a-tables-role.md)
- [A sign that was never tried ended a list](an-untried-sign-ended-a-list.md)
- [Ordinary exports couldn't be drafted](ordinary-exports-could-not-be-drafted.md)
- [`partial` waived every check of a table](partial-waived-every-check.md)
- [The oldest row's sign went unconfirmed](the-oldest-rows-sign-went-unconfirmed.md)
- [An amendment moved a field to a limit, or hid a row's kind](amendment-moved-a-label-or-hid-a-kind.md)
- [A heading of JSON that had an amount wasn't doubted](a-heading-with-an-amount-was-not-doubted.md)
- [A heading with an id or an inner list passed for a row](a-heading-with-an-id-passed-for-a-row.md)
- [Only a draft guarded a claim against skips and moved money](only-a-draft-guarded-a-claim.md)
- [The key that a refusal asked for made another template](an-assurance-made-another-template.md)
- [A cap beside a floor let moved money count twice](a-cap-let-moved-money-count.md)
- [A saved filter hid a debt from a list and its count](a-saved-filter-hid-a-debt.md)
- [A list was whole though nobody had checked its end](an-unchecked-list-was-whole.md)
- [Four exemptions let a false claim pass](four-exemptions-let-a-false-claim-pass.md)
- [A mark that all customers had went unasked](a-mark-that-all-customers-had-went-unasked.md)
- [Titles got new words as they moved](titles-got-new-words.md)
- [A draft took headings for rows, and balances for payments](a-draft-guessed-rows-and-payments.md)
- [A fee that no sample had paid was guessed](an-unseen-fee-was-guessed.md)
- [Balances that checked nothing excused an unseen fee](balances-excused-an-unseen-fee.md)
- [A heading of JSON stood in a key that a field reads](a-heading-stood-in-a-read-key.md)
- [Two picked rows came from two pages](two-picked-rows-on-two-pages.md)
- [An assurance in a further request voided amendments](a-further-assurance-voided-amendments.md)
- [An amendment swapped the titles of a value that the outline did not see](titles-of-an-unseen-rival.md)
- [A drafted limit refused its own samples](a-draft-refused-its-own-samples.md)
- [A placeholder paired two people under `unique`](a-placeholder-paired-under-unique.md)
- [A padded request could lose a header](a-padded-request-lost-a-header.md)
- [A trial and a check said less than the verifier](a-trial-and-a-check-said-too-little.md)
- [An amendment swapped titles that a text parted from their rows](titles-moved-behind-a-text.md)
- [Edits were taken for titles by their place](titles-were-guessed-by-place.md)

## What else a page can be taken for

- [Two notaries that saw different bodies counted as agreeing](binary-bodies-agree.md)
- [A decision under `neighbours` was accepted and never checked](decision-never-checked.md)
- [`12.000&#160;` met "at most 5000"](escape-hides-two-readings.md)
- [A name or an id could start in text that the borrower wrote](field-starts-in-free-text.md)
- [Under `--url`, a header or a cookie chose the page](hidden-header-chooses-the-page.md)
- [An amount in JSON inside an element had no pattern](json-in-an-element-has-no-pattern.md)
- [A link that was masked with letters paired strangers' pages](link-masked-with-letters.md)
- [A page could be malformed where the proof hid it](malformed-where-hidden.md)
- [A masked or copied link paired two people's pages](masked-link-pairs-people.md)
- [`null` passed for a name](null-passes-for-a-name.md)
- [A cookie in a session of 0.2.0 could hold a setting](old-cookie-holds-a-setting.md)
- [An old page passed as fresh](old-page-passes-as-fresh.md)
- [One hidden hole passed with two values](padding-not-compared.md)
- [A borrower who qualified was told that they didn't, since their list had further pages](paged-list-is-called-too-little.md)
- [A query's key or a cookie that came twice was sent with one value](query-key-twice.md)
- [Showing a body skipped the checks for cut JSON and repeated keys](shown-json-not-walked.md)
- [`--allow HOST` sent the login to another tenant of that host's domain](token-goes-to-a-sibling-host.md)
- [An upload passed for the bank's page](upload-passes-for-a-page.md)
- [`{value}` freed a text that the field doesn't read](value-frees-unread-text.md)
- [What a verifier still can't tell about a page](what-a-reader-cannot-tell.md)
- [A nickname spelled a row in another grammar or charset](another-grammar-spells-a-row.md)
- [With `--body-out`, `verify` left a template's findings out of its text](body-out-omits-findings.md)
- [An empty body was valid as a PDF, and so was a `Date` in 2100 with no caution](empty-document.md)
- [A text in two formats was decoded by the first one's rules](first-places-escapes.md)
- [A template sent the first of two cookies of one name, and proved another login's page](second-cookie-dropped.md)
- [A value in a string's JSON gained a backslash](value-gains-a-backslash.md)
- [A cache reported a hit in its own words](a-cache-reported-in-its-own-words.md)
- [A page that the bank sent unasked is valid by its URL](a-page-sent-unasked.md)
- [A prover could show U+0722 for an escaped quote](escaped-quote-shown-as-a-letter.md)
- [Under a shape, a mask or `99999999` linked two people](shapes-link-by-a-mask.md)
- [Pages that nginx had cached passed as fresh](nginx-caches-what-the-standard-forbids.md)
- [`unknown` or `c-0000000000` linked two people](word-links-two-people.md)
- [A client's certificate was a second login under version 4](certificate-is-a-second-login.md)
- [A memo in a PDF forged the next page](memo-in-a-pdf-forges-the-next-page.md)
- [`--allow-v1-template` waived every doubt without a template](one-flag-waived-every-doubt.md)
- [An optional cookie was a second login](optional-cookie-was-a-second-login.md)
- [A short request could be cut in its head](short-request-could-be-cut.md)
- [Every page passed for the first request](every-page-passed-for-the-first-request.md)
- [A blank joined two words of a JSONPath into one name](a-blank-joined-two-words-of-a-filter.md)
- [A range of a UTF-16 page was shown as UTF-8](a-range-of-utf16-was-shown-as-utf8.md)

## Stored proofs, and limits on effort

- [Valid proofs of earlier releases didn't open](old-proofs-wont-open.md)
- [A small proof kept `verify` busy for minutes](small-proof-stalls-verify.md)
- [A costly stored proof no longer opened](stored-proof-over-the-new-limit.md)
- [A stated header of commas made `verify` take 5 GB](long-header-exhausts-verifier.md)
- [Released proofs of markup stopped opening](released-proofs-stopped-opening.md)
- [Two kinds of stored proof were valid though they may be false](old-proofs-with-two-more-doubts.md)
- [A file's titles cost each row again](titles-cost-each-row.md)
- [A stored proof met a date's `to` with an Iranian year](stored-proof-took-an-iranian-year.md)

## Revocation lists, authorities and the lender's page

- [An older `--crl` file forgot a revocation](an-older-crl-forgot-a-revocation.md)
- [The lender's page misread proofs of format 5](lenders-page-misread-version-3.md)
- [A template that the borrower wrote was "Met"](borrowers-own-template-met.md)
- [A cached TLS 1.2 session could give the borrower its keys](cached-tls12-session.md)
- [`--crl` was ignored for a self-signed bank](crl-ignored-for-self-signed.md)
- [An empty list switched a lender's check off](empty-list-drops-a-check.md)
- [The lender's page said "Met" for a borrower's own template](lender-borrowers-template.md)
- [A revocation list that changed on disk blocked the lender's page, or vanished from it](lender-changed-list-blocks.md)
- [A revocation list that was dropped on the lender's page vanished](lender-dropped-list-vanishes.md)
- [A forged date silenced the warning of an old trust file](lender-forged-trust-date.md)
- [A file in a box cleared every dropped file of its name](lender-namesake-clears-a-file.md)
- [The lender's page left out "one item, by its position" and its kin](lender-page-drops-a-caveat.md)
- [An added trust file, or "Start again", undid a revocation](lender-revocation-undone.md)
- [On the lender's page, a second list or an oddly named trust file lost a revocation](lender-second-list-undoes-first.md)
- [A green verdict stayed while its proof grew too old](lender-verdict-ages.md)
- [A revocation list in another form was still skipped](list-in-another-form-skipped.md)
- [A revocation list that was pasted into a description was skipped](list-pasted-into-a-description.md)
- [A revocation list in a bundle was skipped in silence](list-skipped-in-a-bundle.md)
- [An unset variable switched off a check of npm's `verify`](npm-undefined-demand.md)
- [Nine authorities that Mozilla had removed were still trusted](removed-roots.md)
- [The lender's page called a proof damaged when the bank's certificate was revoked](revoked-certificate-called-damage.md)
- [A revoked issuer passed with a twin certificate](revoked-issuer-with-a-twin.md)
- [A sandbox passed for the bank](sandbox-passes-for-the-bank.md)
- [A lender's template keys could be ignored](template-keys-ignored.md)
- [Idle connections made the verifying service deaf](idle-connections-deafen-the-service.md)
- [A large issuer's revocation list couldn't be used](large-crl-is-refused.md)
- [An older trust file undid revocations in the service and the lender's page](older-trust-file-undid-revocations.md)
- [One wrong revocation list refused proofs after its file was mended](wrong-crl-outlasts-its-file.md)
- [A borrower could amend a template that was built into the lender's page](a-borrower-could-amend-a-built-in-template.md)
- [A damaged revocation list undid a revocation](bad-crl-undoes-a-revocation.md)
- [A withdrawal signed a file's other changes anew](withdrawal-signed-other-changes.md)

## What a proof shows

- [A token in a header was shown unasked](code-in-a-header.md)
- [`disclose` showed a login that `prove -L` had kept back](disclose-shows-login.md)
- [A filter's own word was taken for a login if the page escaped it](escaped-word-taken-for-a-code.md)
- [A row that failed a filter showed an escape](failed-row-shows-an-escape.md)
- [Some secrets weren't wiped, and proving isn't constant-time in the page](hash-states-not-wiped.md)
- [A constant-time mask became a jump](mask-became-a-jump.md)
- [A login that was sent inside another value showed](login-inside-a-value-shows.md)
- [A usage error in npm quoted the login](npm-error-quotes-login.md)
- [An id's pattern confirmed a guess at the login](pattern-spells-the-login.md)
- [Printing a request in Kotlin or Python showed its cookies](printed-request-shows-login.md)
- [A proof could show a login that was a word, short or encoded](proof-shows-a-plain-login.md)
- [A short token, or the answer to a guess, could leave with a proof](short-token-or-guess-leaves.md)
- [A hole for all of Authorization let a field show the token](whole-header-hole-shows-login.md)
- [The browser's worker left its seeds in memory](worker-seeds-not-wiped.md)
- [A list's ids or cursors overwrote a value that the borrower had posted](paging-overwrote-a-vouched-value.md)
- [A bound decided whose cursor was followed](bound-chooses-the-cursor.md)
- [A proof gave away the login inside a PDF's compressed stream](login-in-a-document.md)
- [An honest PDF was refused for the cookie `tz=-300`](setting-refuses-a-document.md)
- [A template could read the login in pieces, or test it](template-reads-or-tests-the-login.md)
- [A token inside a cookie of JSON in Base64 wasn't veiled](token-in-an-encoded-cookie.md)
- [A template lifted the veil from a login in the URL](url-login-unveiled.md)
- [`--keep` wrote no capture if a page had a sent value for a key or a class](veil-loses-the-capture.md)
- [A login that a page wrapped with soft hyphens wasn't veiled](wrapped-login-unveiled.md)
- [A long cookie took a minute](a-long-cookie-took-a-minute.md)
- [The engine left states of the key schedule in freed memory](circuit-values-not-wiped.md)
- [A scan of 80 KB was too large to search](scanned-document-refused.md)
- [A login that was renewed outside the proof wasn't veiled](login-renewed-outside-the-proof.md)
- [The borrower's hang-up showed whether a hidden bound held](hang-up-showed-a-hidden-bound.md)
- [A document's key opened more than its consent](a-documents-key-opened-more-than-its-consent.md)
- [A saved memo could be a formula](a-saved-memo-could-be-a-formula.md)
- [A capture was written despite `--keep /dev/null`, and never expired](capture-outstayed-its-welcome.md)
- [Consent to one text covered another fact](consent-to-one-text-covered-another-fact.md)
- [An edit showed the page's token, or a customer's nickname](edit-showed-a-token-or-a-nickname.md)
- [A login that was hashed or encoded twice was shown](hashed-login-was-shown.md)
- [`disclose --session` showed another session's login](one-session-showed-the-others-login.md)
- [A PDF's title hid the login from the search](pdf-title-hid-the-login.md)
- [The review omitted an edit's tags](review-omitted-an-edits-tags.md)
- [The lender's page mishandled tables, and another tab's withdrawal](the-lenders-page-mishandled-tables.md)
- [The review hid what a table shows](the-review-hid-what-a-table-shows.md)
- [A second gzip member's label had no consent](second-gzip-label-had-no-consent.md)

## Drafts and trials

- [A draft kept a login that stood unquoted in a GraphQL query](bare-word-in-a-graphql-query.md)
- [The default pick ignores a row's neighbours](default-pick-ignores-neighbours.md)
- [A draft accepted a server without ALPN unasked](draft-allows-no-alpn.md)
- [A draft dropped `--tlsv1.3`](draft-drops-tls13.md)
- [With `any`, a draft fixes the number of rows that are links](draft-fixes-the-number-of-inline-rows.md)
- [A row with a further tag can't be taken (open)](row-with-a-badge.md)
- [A draft summed the wrong column once the columns had moved](draft-holds-no-order-of-columns.md)
- [A draft freed outer ids and labels unasked](draft-frees-outer-labels.md)
- [A draft kept its author's secrets](draft-keeps-authors-secrets.md)
- [A draft sorted a body's keys and respelled its numbers](draft-rewrites-json-body.md)
- [A template refused the very POST that it was drafted from](drafted-post-refused.md)
- [A customer's number in HTML couldn't be the link](html-link-refused.md)
- [An indented page failed if its amount was shown or its text was a link](indented-html-refused.md)
- [A list of lines parted by `<br>` got no working pattern](lines-cant-be-drafted.md)
- [With two lists on a page, a draft fixed the number of rows](overview-needs-authors-row-count.md)
- [A question about an advertisement also freed the pager](question-hides-the-pager.md)
- [A failed trial didn't say that its POST may have taken effect](trial-hides-a-posts-outcome.md)
- [A trial overwrote its author's decisions](trial-overwrites-decisions.md)
- [A trial said "met" though a header differed](trial-skips-a-header.md)
- [A trial wrote a template that didn't parse](trial-writes-overlapping-places.md)
- [A draft failed on ordinary files](draft-failed-on-ordinary-files.md)
- [A draft accepted answers that it never applied](draft-ignored-answers.md)
- [A template kept its author's own text](draft-kept-one-customers-text.md)
- [A drafted amount could be taken from the samples' own loans](draft-let-loans-count.md)
- [A memo or a payer passed for the holder](draft-let-memos-name-the-holder.md)
- [One row's date or currency went with another's amount](draft-paired-different-rows.md)
- [A draft took a trailing minus or `DR` for a currency](draft-took-a-sign-for-a-currency.md)
- [A draft's new check trusted another customer's first row, and missed badges](draft-trusted-another-customers-first-row.md)
- [A drafted limit missed debts](drafted-limit-missed-debts.md)
- [At a terminal, a draft's answers meant something else than its flags](terminal-answers-differed-from-flags.md)
- [`template try` and `check` said less than a proof does](trial-differed-from-the-verdict.md)
- [`template upgrade` dropped tests](upgrade-dropped-tests.md)
- [A drafted template counted sections, attributes and badges that no sample had](draft-counted-what-no-sample-had.md)
- [A draft's own samples got the verdict `changed`](draft-missed-keys-of-later-pages.md)
- [A file of loans proved funds, and a later section of CSV proved nothing](draft-missed-sections-of-csv.md)
- [One account's currency or number was valid with another's balance](draft-paired-two-accounts.md)
- [A table's total was valid as one account's balance](draft-took-a-total-for-an-account.md)
- [Drafts of a limit on debts refused ordinary pages](drafted-limits-refused-honest-pages.md)
- [`template new --pages 1` let the borrower choose the page](new-made-one-page-a-hole.md)
- [Drafting a template anew dropped its tests](redraft-dropped-tests.md)
- [A template kept the cookie name `token_annlee`](request-kept-a-plain-name.md)
- [`template try` promised a proof of a 6 MB document](trial-passes-an-oversized-document.md)
- [Drafted titles fitted other sections](loosened-titles-fit-other-sections.md)
- [An amendment was checked page by page](amendment-checked-page-by-page.md)
- [A date and time of ten digits was read as seconds](date-and-time-read-as-seconds.md)
- [A draft ignored a cursor's `longest`](draft-ignored-a-cursors-length.md)
- [A draft left free what every sample had around the row](draft-left-shared-words-free.md)
- [A total counted among rows that have only nicknames](draft-missed-a-total-among-nicknames.md)
- [A draft missed the keys of later pages' rows](draft-missed-keys-of-later-rows.md)
- [A draft only warned if a proof had no room for a hold](draft-only-warned-of-no-room.md)
- [A draft took a link's pattern that a placeholder fits](draft-took-a-pattern-that-fits-words.md)
- [A drafted limit covered one picked card](drafted-limit-covered-one-card.md)
- [A drafted title held the letters of its date](drafted-title-held-a-dates-letters.md)
- [A drafted total took payments from one group](drafted-total-took-one-group.md)
- [An end flag was taken from an unfinished list](end-flag-taken-from-an-unfinished-list.md)
- [Four kinds of layout got no draft](four-layouts-got-no-draft.md)
- [A held text swallowed the name after it](hold-swallowed-the-next-name.md)
- [A limit in JSON never asked about other debts](json-limit-never-asked-unread.md)
- [A limit on debts below zero took one row](negative-limit-took-one-row.md)
- [A title or a mark that no sample had went unseen](new-title-or-mark-went-unseen.md)
- [A trial counted one fetch of a document](trial-counted-one-fetch.md)
- [A limit on a table with a total got no draft](total-under-a-free-cell-got-no-draft.md)
- [A subheading with a picture or a figure passed for a row (partly open)](subheading-passed-for-a-row.md)
- [A draft didn't look for the kind of account in a page's frame](draft-ignored-the-frame.md)
- [A draft passed what later steps refuse](draft-passed-what-later-steps-refuse.md)
- [A page without the samples' picture could have a subheading](picture-made-room-for-a-subheading.md)
- [A trial refused a pasted address that also fitted a later request](trial-kept-a-pasted-id.md)
- [A new title above the held one went unseen (partly open)](new-outer-heading-went-unseen.md)
- [A draft held a greeting as the rows' title](draft-held-a-greeting.md)
- [A draft asked needless questions about XML and empty sections](draft-asked-needless-questions.md)
- [A total that no sample had passed for an account (partly open)](total-that-no-sample-has.md)
- [A draft of markup holds what its samples' order happens to share](a-draft-holds-its-samples-order.md)
- [Closed JSON that wasn't (partly open)](closed-json-that-was-not.md)
- [A draft dropped answers, or gave them to other rows](a-draft-dropped-answers.md)
- [A draft freed figures, links and icons without asking](a-draft-freed-figures-unasked.md)
- [A draft matched words in its own way](a-draft-read-words-with-its-own-matcher.md)
- [A draft let choices be combined as no sample had them](a-draft-recombined-choices.md)
- [A page without its loans, or without its cursor, proved no debts](a-missing-section-or-cursor-proved-no-debts.md)
- [`template revise` published a text that was called personal](revise-published-personal-text.md)
- [A draft's doubts missed what the samples showed](a-drafts-doubts-missed-what-samples-showed.md)
- [A skip could hide a debt, moved money counted twice, and shared texts were published](a-limit-skipped-what-could-be-a-debt.md)
- [A draft counted every group of rows, though nothing inside them told them apart](groups-that-nothing-inside-tells-apart.md)
- [Three gaps in the fixes of drafts, amendments and approvals](three-gaps-in-the-second-fixes.md)
- [Left open by the fixes at the limits](left-open-by-the-fixes-at-the-limits.md)

## Where a login is sent, and how often

- [A flag that `prove` advised could run the template author's command](advised-flag-runs-a-command.md)
- [`--allow reads` also allowed a host named `reads`](allow-reads-names-a-host.md)
- [In a browser, a notary could name a host that leads to a private address](browser-dials-named-host.md)
- [A pasted cookie went to other hosts if it came in a file](cookie-file-other-host.md)
- [A borrower whose date was behind sent an expired template's requests](expired-template-sent.md)
- [Access to a bank stayed after the extension's tab went elsewhere](extension-access-outlives-tab.md)
- [An ask could make the extension dial any host](extension-dials-any-host.md)
- [The extension can't prove a POST that has a one-time token](extension-post-with-one-time-token.md)
- [A site in a redirect chain could choose a hole's value](extension-redirect-chooses-value.md)
- [The extension didn't know a bank's own form unless it was spelled one way](extension-respells-forms.md)
- [Without a URL, a cookie that its file keeps to one host went to another](host-only-cookie-without-url.md)
- [A POST that was pasted once was sent once for each copy in the template](one-post-sent-for-each-copy.md)
- [With one loan at two banks, the wrong login paid for a failed handshake](other-login-pays-by-reference.md)
- [After a POST had taken effect, a failure advised another try](post-sent-again.md)
- [A redirect sent a POST again](redirect-sends-a-post-again.md)
- [A template sent a POST that the borrower never made](repeated-field-changes-the-post.md)
- [A template could repeat a POST without one of its headers](template-drops-post-header.md)
- [A typed token went to the template's site, and any GET was sent](typed-token-goes-to-any-site.md)
- [An expired template's lookup still went out with the login](expired-templates-lookup.md)
- [A hole at an own key carried any word](hole-at-an-own-key.md)
- [Two honest POSTs were refused, and a trial sent one four times](honest-posts-refused.md)
- [`prove` never ended if a template had `expires` and its notary was down](lookup-waits-forever-for-a-date.md)
- [A pasted `getBalance` went out as `closeAccount`](own-key-changes-the-operation.md)
- [A signed template with `{{employer}}.co.uk` could be filled with any site](subdomain-of-a-public-suffix.md)
- [A template could have one POST of the borrower's sent many times](templates-word-repeats-a-post.md)
- [A long POST was sent to a server that might not take its form](long-post-sent-without-a-rehearsal.md)
- [A pasted payment was made again, and a GET could pay unasked](pasted-payment-was-made-again.md)
- [The flow misreported every failure of a renewed POST](renewed-post-misreported-every-failure.md)
- [A renewed token was cut at an escape, or left encoded](renewed-token-was-cut.md)
- [A payment spelled as a date passed for a read](payment-spelled-as-a-date.md)
- [A yes to a read sent a payment](yes-to-a-read-sent-a-payment.md)
- [`--allow reads` sent a figure that had letters](a-figure-with-letters-passed-for-a-word.md)
- [`--allow reads` sent a figure in a header's name, or in a browser's header](a-figure-passed-in-a-browsers-header.md)
- [`--allow reads` still sent GETs that act](allowing-reads-sent-gets-that-act.md)
- [A thief who signed while the notary was down raised no alarm](a-thief-signed-while-the-notary-was-down.md)
- [A borrower with old files accepted a revoked notary](old-files-accepted-a-revoked-notary.md)
- [A notary without the log's word counted as a failed dial](a-missing-word-was-a-failed-dial.md)
- [A draft that a script ran published shared text unasked](a-script-published-shared-text.md)
- [A proof showed a login that stood in two fonts, two streams, an archive or Base32](login-in-two-fonts-or-base32.md)
- [A proof showed a login in a restored font or a page's own, and a small PDF was slow to search](login-in-a-pages-own-fonts.md)
- [A list's later pages were sent unshown](later-pages-were-sent-unshown.md)
- [A test wanted a POST that a refused page rightly stops](test-of-a-changed-post-raced-its-page.md)

## Counting a login's lost sessions

- [A native flow could forget a login's lost sessions](native-stale-counts.md)
- [A notary that was caught cheating got the next request](caught-notary-reused.md)
- [One login lost 18 sessions by the order of its headers](count-by-header-order.md)
- [Trying a short list lost `{count}`](count-lost-in-merge.md)
- [The count of lost sessions was lost with a changed cookie, or a cancelled proof](count-lost-with-cookie-or-cancel.md)
- [A login's count of lost sessions starts anew with each process](count-lost-with-the-process.md)
- [The extension's count missed a login beside a long cookie that changes](count-misses-a-login-beside-a-cookie.md)
- [People with different tokens shared a count through `has_session=1`](count-shared-by-flag-cookie.md)
- [`verify --url` refused the login of a Django site](django-login-refused.md)
- [The extension's count of lost sessions could be lost](extension-count-escapes.md)
- [A login's hash was kept past its day](extension-hash-kept.md)
- [The extension's storage could confirm a guess at a PIN](extension-stores-a-pins-hash.md)
- [A dishonest notary can test guesses, and a PIN under an innocent name got no special care](guesses-at-a-pin.md)
- [A plainly named password got three failed sessions, and a draft kept one](packed-password-gets-three-sessions.md)
- [A PIN in a multipart body got three failed sessions](pin-in-multipart-body.md)
- [A setting was taken for a short login](setting-taken-for-a-login.md)
- [Different people shared one count of lost sessions](strangers-share-count.md)
- [One crash failed a template of three GETs](three-pages-one-crash.md)
- [A template of three POSTs couldn't be proved at a bank that stays open](three-posts-miss-the-window.md)
- [A PIN in a cookie or a path, or a long passphrase, could lose three sessions](pin-in-a-cookie-gets-three-sessions.md)
- [Failed set-ups aren't counted against a login](failed-set-ups-not-counted.md)
- [In npm, a session ran before an async store had kept its count](async-count-not-awaited.md)
- [A drain could spend a guessable login](drain-spent-a-guessable-login.md)
- [A long login of words was never counted](long-wordy-login-was-never-counted.md)
- [One lost session spread to every login of a host](lost-count-spread-to-every-login.md)
- [In npm, a prepared session ran before its count was stored](prepared-session-outran-its-count.md)
- [Two workers let one login lose five sessions](workers-gave-a-login-five-guesses.md)

## Where a response ends

- [A POST whose run is killed](a-killed-post.md)
- [Our own download cost a POST its marker](download-delays-the-rehearsal.md)
- [A KeyUpdate before the page took 60 s to be refused](key-update-refused-late.md)
- [A memo forged the next response of a shared session](memo-forges-the-next-response.md)
- [A memo imitated the line `Met` on a terminal](memo-imitates-a-line.md)
- [The fault tester didn't check the order of a template's several sessions](order-unchecked-in-several-sessions.md)
- [A page or a lookup that never ended held the borrower](page-never-ends.md)
- [Pages of a shared session could be swapped, or be another login's](pages-swapped-in-a-shared-session.md)
- [A pause of 10 s after `100 Continue`, or after the headers, lost a POST's proof](post-after-100.md)
- [A POST's proof is lost if its page pauses after a record as long as the marker's answer](post-lost-after-a-record-like-the-markers-answer.md)
- [A POST's proof was lost if its page paused after a write of two bytes](post-lost-after-a-short-record.md)
- [A POST's page that ended in a hidden field gave no proof if the bank hung up](post-lost-if-tied-field-is-last.md)
- [A whole POST gave no proof if the server closed before the marker's answer](post-lost-to-marker.md)
- [A POST fails for good if its notary dies after it has left](post-lost-with-its-notary.md)
- [Another request's error status hid a POST whose outcome was unknown](post-outcome-hidden.md)
- [A POST's whole page was thrown away if the relay died afterwards](post-page-lost-with-relay.md)
- [A POST could be sent into a relay that had just frozen](post-sent-into-frozen-relay.md)
- [A POST took 32 s at a server that keeps its socket after close_notify](post-waits-after-close-notify.md)
- [A POST in TLS 1.3 waited a minute, or ended at a ticket](post-without-the-servers-keystream.md)
- [A page that was cut after an included document was valid](a-cut-after-an-included-document.md)
- [A guess at a response's end lost a POST's proof](a-guess-ended-a-post.md)
- [A borrower could drop what lay beyond a miscounted length](a-stream-that-just-stops.md)
- [POSTs waited a minute after one slow answer, or at uneven records](posts-that-waited-a-minute.md)
- [The rehearsal used up a bank's rate limit](rehearsal-spent-a-rate-limit.md)
- [A declared silence lost its proof if the bank ignored the half-close](unanswered-half-close.md)
- [A late rehearsal passed for a server that doesn't pipeline](a-late-rehearsal-passed-for-a-refusal.md)
- [POSTs missed their minute at a bank that ignores a half-close](an-ignored-half-close-missed-the-minute.md)
- [close_notify passed for the end of a page whose length counts characters](a-length-that-counts-characters.md)
- [One lost handshake hid a server's tickets for ten minutes](a-lost-handshake-hid-tickets.md)
- [A page that paused was waited for under the wrong step](a-paused-page-had-the-wrong-step.md)
- [A POST left before its rehearsal had ended](a-rehearsal-outlasted-its-grace.md)
- [A slow bank was asked for every page](a-slow-bank-was-asked-for-every-page.md)
- [Four POSTs were cut after 10 s of silence](four-posts-were-cut-at-their-share.md)
- [A limit of one request a second left a short list without a proof](one-request-a-second.md)
- [A POST whose proof was refused lost its capture](a-refused-post-lost-its-capture.md)
- [POSTs whose pages had ended spent the proof's minute](finished-posts-spent-the-minute.md)
- [JSON Lines that were cut after the first passed for a whole page](json-lines-cut-after-the-first.md)
- [Two bytes before a pause passed for close_notify, and lost a POST](two-bytes-passed-for-close-notify.md)
- [Stray bytes behind a whole page lost a POST](stray-bytes-lost-a-post.md)
- [A later failure threw a POST's capture away](later-failures-lost-a-posts-capture.md)
- [A page as long as a ticket was skipped](page-passed-for-a-ticket.md)

## Failover, waits and advice

- [A bot filter's refusal was blamed on the login](filter-blamed-on-the-login.md)
- [A borrower kept its bank waiting for over 30 s](bank-kept-waiting.md)
- [A bank that restarted behind a load balancer was called unsupported](bank-restart-gives-up.md)
- [A notary that named dead addresses held a borrower for minutes](dead-addresses-hold-borrower.md)
- [One dropped hello made a bank count as unsupported](dropped-hello-taken-for-a-refusal.md)
- [A notary's false times failed a template, and the borrower was blamed](false-times-fail-template.md)
- [`-f` and a failed write gave no advice, and a full disk for the capture lost the proof](late-failure-no-advice.md)
- [A lost last reply couldn't be fetched once the ticket had expired](lookup-needs-a-live-ticket.md)
- [A prepared session outlived its template](prepared-session-outlives-a-template.md)
- [A relay that couldn't reach the bank failed the borrower](relay-cut-from-bank.md)
- [A restarted notary was shunned while another refused](restarted-notary-shunned.md)
- [A frozen relay or notary cost a TLS 1.3 borrower over 5 s](sick-relay-over-five-seconds.md)
- [A slow disk made the extension say that the relay was down](slow-storage-blames-the-relay.md)
- [In Firefox, a hung relay could keep the borrower from every notary](hung-relay-blocks-firefox.md)
- [A borrower went back to a frozen relay until its attempts ran out](failed-relay-tried-again.md)
- [`-b - <FILE -o FILE` replaced its input](stdin-overwritten.md)
- [A third notary was sought in a fleet of one](third-notary-from-a-fleet-of-one.md)
- [`prove --template --tlsv1.3` used TLS 1.2](tls13-flag-ignored-with-template.md)
- [A misspelt `--pick`, or `-o folder/`, was noticed only after the POST](usage-error-after-post.md)
- [A POST's logged attestation wasn't fetched from a notary that had been busy](busy-hint-blocks-lookup.md)
- [Proofs failed at a bank that allows an address few connections](connection-limit-failed-proofs.md)
- [Lookups stayed in a region that had lost the log](lookups-stayed-in-a-cut-off-region.md)
- [A POST's attestation wasn't looked up if its notary failed late](no-lookup-after-a-late-failure.md)
- [One set of pages took the notary that the other needed](one-set-took-two-notaries.md)
- [A borrower whose clock was set back blamed the notary](own-clock-set-back.md)
- [A refused borrower kept asking for the wrong TLS version](refused-borrower-kept-its-guess.md)
- [The relays' first refusal ended a proof](relays-first-refusal-ended-the-proof.md)
- [TLS 1.3 got 11 s from commitment to attestation](ten-seconds-became-eleven.md)
- [A POST was lost if every relay was down for the template's next request](relays-down-after-a-post.md)
- [A POST was lost if log time leapt during its session](a-leap-of-log-time-lost-a-post.md)
- [`probe` passed a server that speaks only HTTP/2](probe-passed-a-silent-server.md)
- [The early dial spent a session's retry](early-dial-spent-the-retry.md)
- [A busy fleet was reported as a bank that gave no token](expiring-template-blamed-the-bank.md)
- [One unanswered hello made a session twice as large](late-survey-answer-picked-aes256.md)
- [The time that a login took counted as the page's age](login-time-counted-as-age.md)
- [A notary that had just lost the log stalled handshakes for 25 s](lost-log-stalled-the-handshake.md)
- [A second of silence cost a whole set-up](one-late-heartbeat-cost-a-set-up.md)
- [One Ctrl-C under `npm run` lost a POST](one-stop-counted-as-two-signals.md)
- [A template's later pages went to the back of the line](place-expired-mid-template.md)
- [A POST was lost if the log was away for 12 s](post-lost-to-twelve-seconds-without-the-log.md)
- [A POST was sent into a session that the log was sure to refuse](post-sent-into-a-doomed-session.md)
- [A prepared POST was sent through a notary that had lost the log](post-sent-to-a-notary-without-the-log.md)
- [A POST was sent under the keys of a notary that had gone silent](post-sent-under-a-silent-notary.md)
- [A POST was sent with no time left, and `--max-time` cut it off](post-sent-with-no-time-left.md)
- [A POST that was answered by a redirect kept nothing](redirected-post-kept-nothing.md)
- [A relay cut a slow download](relay-cut-a-slow-download.md)
- [On a weak link, a template's pages missed their minute](weak-link-missed-the-minute.md)
- [POSTs were still sent after a page had been refused](posts-sent-after-a-refused-page.md)
- [The gate took a weak link for a fast one](gate-misses-a-weak-link.md)
- [A stale gauge folded a test that fitted](a-stale-gauge-folds.md)
- [A POST was written to a connection that the bank had closed](post-written-to-a-closed-connection.md)
- [Relying on a bank's patience lost proofs](shown-patience-lost-proofs.md)
- [A link that slowed sharply cost a GET's login a session](slowed-link-cost-a-session.md)
- [A template's sessions shut each other out at a bank that allows one connection](own-sessions-shut-each-other-out.md)
- [At a bank that allows two connections, the survey settled on AES-256](survey-settles-on-aes-256.md)
- [A long request on a weak link missed its handshake three times](long-request-missed-its-handshake.md)
- [Under overload, a session gave up just after its sibling had sent a POST](sibling-gave-up-after-a-post.md)
- [A set of pages was left with no notary, though enough served](stranded-set-of-pages.md)
- [An eviction crossed the key exchange, and spent a login](eviction-spent-a-login.md)
- [Sessions that asked to stay overfilled a notary's memory](stay-overfilled-memory.md)
- [A bank that refuses a mode by hanging up was asked again and again](hang-ups-were-asked-again.md)
- [The trial of a bank's patience could outlast its 20 s](trial-was-not-watched.md)

## The packages and the extension

- [A mismatch that was found after the fetching couldn't be reported](late-mismatch-could-not-be-reported.md)
- [A login form passed for a page with no rows](login-form-passed-for-a-page-with-no-rows.md)
- [A proof that had arrived was delivered again](proof-delivered-twice.md)
- [The extension failed in Firefox with first-party isolation, or at a quarantined bank](firefox-isolation-hides-cookies.md)
- [`--body-out` wrote another response's body](body-of-the-wrong-page.md)
- [A tab opened with Ctrl+T was taken for the bank's](extension-adopts-new-tab.md)
- [A link on the marketplace's page hung the ask](extension-back-hangs.md)
- [One refused proof hung a Python process pool](failure-hangs-python-pool.md)
- [One call's large page cost another call its POST](npm-large-page-kills-others.md)
- [`proveTemplate` ignored `AbortSignal.timeout`](npm-timeout-ignored.md)
- [A progress listener or an abort could end a Node program](npm-uncaught-errors.md)
- [A Python `Prover` hung in a forked worker](python-fork-hangs.md)
- [The report gave the borrower's bound and the borrower's order](report-follows-the-borrower.md)
- [The flow shared proofs that were already too old](flow-shares-old-proofs.md)
- [The phone package left a login that a frame had stored](frame-keeps-the-login.md)
- [Java couldn't read a failure's retry hint](java-retry-hint.md)
- [The app said "Trying again" without end once the phone had ended the marketplace's page](marketplace-view-dies.md)
- [`-o /dev/stdout` piped a damaged proof, and exited with 0](piped-proof-is-damaged.md)
- [The flow's module outgrew its 2.5 MB](module-outgrew-its-target.md)
- [The extension didn't know the bank's own form if it ended in `&`](form-with-a-final-ampersand.md)
- [A proof that had grown too old during its review was shared](proof-aged-during-its-review.md)
- [A stale second cookie stopped the extension](second-cookie-stopped-the-flow.md)
- [A device with a slow disk blamed the bank](slow-disk-blamed-the-bank.md)
- [In npm, a session ran though its count couldn't be stored](unstored-count-let-the-session-run.md)
- [Android's wipe dropped or widened the marketplace's own cookies](android-dropped-host-cookies.md)
- [In npm, many small pages cost another call its POST](npm-small-pages-cost-a-post.md)
- [In npm, one `verify` stopped every login](npm-verify-deadlocked-logins.md)
- [The packages dropped a capture that lacked its attestation](packages-dropped-an-unattested-capture.md)
- [A program that restarted forgot its lost sessions](packages-forgot-their-counts.md)
- [A borrower was stuck with one account](a-borrower-was-stuck-with-one-account.md)
- [A cast that needed alignment stopped proofs in WebAssembly](a-cast-broke-browsers.md)

## Admission and full links

- [One tenant's abandoned downloads kept the others out](quitters-narrowed-the-window.md)
- [Bunched acknowledgements hid a link that had slowed](bunched-acknowledgements-hide-a-full-link.md)
- [A proof that started before its login failed as busy where others were served](early-start-starved.md)
- [A flood gets a small tenant at its own address refused](flood-crowds-out-a-tenant-at-its-address.md)
- [A flood on a narrow link lost the sessions that it had admitted](narrow-link-lost-admitted-sessions.md)
- [A flood's first sessions overfill a narrow link (partly open)](flood-overfills-a-narrow-link.md)
- [A flood of short sessions took the whole reserve](flood-takes-the-reserve.md)
- [One tenant's lookups could keep out everyone else's](lookups-without-a-share.md)
- [A lost region kept a TLS 1.3 borrower in another region for over 5 s](lost-region-over-five-seconds.md)
- [In an upgrade, old borrowers can't overflow into the new pool (no fix)](old-pool-cannot-overflow.md)
- [A tenth too many borrowers took the p99 from 3 s to 37](refused-wait-last.md)
- [Two addresses could fill a tenant's share of a relay, and a dead browser kept its place](relay-share-filled.md)
- [A fix for weak links hid a link that really was full](slowed-link-admits-all.md)
- [Stalled downloads passed for slow borrowers](stalls-pass-for-slow-borrowers.md)
- [At twice its capacity, a fleet made 81% of its usual proofs (open)](twice-the-capacity-loses-a-fifth.md)
- [Sessions that waited for a login crowded out active borrowers](waiting-sessions-crowd-out-active.md)
- [Waits beyond the limits when a small fleet is nearly full (open)](waits-near-capacity.md)
- [A dozen borrowers on weak links closed an idle notary](weak-links-close-a-notary.md)
- [A template's sessions queued one after another](a-place-for-each-session.md)
- [Notaries admitted borrowers while the log could commit and not sign](notaries-admitted-without-signers.md)
- [A burst delays its tenant's later borrowers, and the largest tenant bears an overload (open)](burst-delays-later-borrowers.md)
- [A frozen borrower kept its slot for minutes](frozen-borrower-keeps-its-slot.md)
- [A full HTTP listener cut a response that was still being sent](full-listener-cuts-a-response.md)
- [A long request starved at a small notary, and blocked its tenant's line](long-request-blocks-its-line.md)
- [In a flood, borrowers who kept coming back took all of a notary's time (open)](overdue-borrowers-swamped-a-notary.md)
- [Faults of admission and failover that we weighed and left (open)](left-open-in-admission-and-failover.md)
- [A report of demand cut its notary off from the log](demand-report-cut-a-notary-off.md)
- [The relay and the service ignored the limit on open files](listeners-ignored-the-file-limit.md)
- [Newcomers evicted a served POST just as the log came back](newcomers-evicted-a-served-post.md)
- [A drain waited for sessions that a restore had doomed](drain-waited-for-doomed-sessions.md)
- [A hello waited for seconds, and was then pushed out (open in part)](hello-waited-in-vain.md)
- [The longest way and the longest wait fell on the same borrower](far-borrowers-waited-longest.md)
- [Small tenants shared the largest's backlog](small-tenants-shared-a-backlog.md)
- [One notary could make a tenant heavy everywhere](one-notary-made-a-tenant-heavy.md)
- [Two notaries that took turns kept a borrower](two-notaries-took-turns.md)
- [A ticket without a `jti` passed for many](ticket-without-an-id.md)
- [A ticket's holder could write log lines without limit](log-lines-without-limit.md)
- [One office's narrow line closed a notary to everyone](one-office-closed-a-notary.md)

## Restores, and which history is the log's

- [The folder of an abandoned restore halted a healthy log](abandoned-restore-halts-the-log.md)
- [`--adopt` called a damaged backup ready](adopt-accepted-a-damaged-backup.md)
- [After `--adopt` on a damaged journal, the log never served again](adopt-kept-an-old-vote.md)
- [A backup with its seat's earlier id was no witness](backup-with-an-earlier-id.md)
- [A current folder without a stamp was taken for an earlier one](current-folder-taken-for-an-earlier-one.md)
- [An earlier history forgot that it heard of a restore](earlier-history-forgets-the-restore.md)
- [Earlier hosts that never hear of a restore serve without its entries (no fix)](earlier-hosts-never-hear-of-a-restore.md)
- [An epoch's file that was adopted twice rolled the log back](epoch-adopted-twice.md)
- [Hosts that served ignored a restore by release 0.4.0](serving-hosts-ignored-an-unsigned-restore.md)
- [`log declare-gone` forked the tree under its origin](word-forked-the-origin.md)
- [A restore from the middle of a seat's swap needed every seat](restore-from-a-copy-in-mid-swap.md)
- [A folder from before a restore erased what was confirmed since](restore-kept-the-old-history.md)
- [A restored log never found an empty seat at a new address](restored-log-misses-a-moved-empty-seat.md)
- [A restored log could never mend a segment](restored-log-never-mends.md)
- [A restored log went on without a folder that was set aside](restored-log-passes-over-a-set-aside-folder.md)
- [Retired hosts that still served answered `log check`, `dump` and `list`](retired-hosts-answer-commands.md)
- [The lost disks came back, and undid a restore](returning-disks-undid-a-restore.md)
- [After a restore of `fleet/`, `revoke` reported success for the wrong key](revoke-wrong-key-after-restore.md)
- [The guide's two passes of `rsync` could make a damaged backup](rsync-skips-a-changed-file.md)
- [After a restore was undone, one backup halted the log](undone-restore-halts-on-a-backup.md)
- [Earlier folders without a stamp undid a restore](unstamped-folders-undo-a-restore.md)
- [A backup took log time and the members on one replica's word](backup-trusted-one-replica.md)
- [One empty folder failed `replica --compare`](empty-folder-failed-the-comparison.md)
- [After a restore, a change of seats that was signed offline never completed](offline-change-after-a-restore-never-ended.md)
- [The guide's restore chose a rolled-back folder over a complete backup](restore-chose-a-rolled-back-copy.md)
- [A restore during a growth took an empty folder, or lost track of the added seats](restore-during-growth.md)
- [A restore used a second roster 1, and lenders refused every new proof](restore-signed-a-rival-roster.md)
- [A lost session that was dated ahead could get a second commitment](session-dated-beyond-its-loss.md)
- [Snapshots from just after `--adopt` rolled a restored log back](adopted-snapshots-began-the-epoch-again.md)
- [`replica --compare` said nothing of a damaged copy, and wrote into every copy](comparison-omitted-a-damaged-copy.md)
- [A deposed leader's copy of an attestation passed for another attestation](deposed-leaders-attestation-passed-for-another.md)
- [A folder from before a restore answered for its seat](earlier-epoch-answered-for-its-seat.md)
- [`log recover` took a commitment that the log had refused](recovery-took-a-second-commitment.md)
- [A seat that missed a restore halted the log once another had joined](late-seat-halted-after-another-joined.md)
- [`log backup` succeeded over a damaged file of an earlier run](backup-passed-over-a-damaged-file.md)
- [The test of a backup passed one that never finished](comparison-passed-an-unfinished-backup.md)
- [`log recover` called honest entries in `lost/` unsigned](lost-list-lacked-its-keys.md)
- [`log recover` refused an honest proof whose notary had retired since](recovery-called-a-retired-signer-forged.md)
- [`log recover` exited with 0 for a folder whose journal and mark were both emptied](recovery-missed-an-emptied-journal.md)
- [`log recover` exited with 0 past a `forked/` that it couldn't list](recovery-passed-over-an-unlisted-folder.md)
- [`log recover` took an attestation that the log had refused](recovery-took-a-second-attestation.md)
- [From `lost/` alone, `log recover` moved no retirement's date](list-moved-no-date.md)
- [After a restore from a backup whose log time was ahead, `log recover` refused honest proofs](lost-interval-lay-in-the-future.md)
- [`log recover` took a deposed leader's digest, though another folder had the confirmed one](recovery-preferred-a-deposed-leaders-digest.md)
- [A restore into more seats forked the log](restore-into-more-seats-forked-the-log.md)
- [Hosts that were described resumed the old log before they adopted](described-hosts-resumed-before-adopting.md)
- [`restore` called described hosts "not described" after a change of seats](restore-refused-hosts-that-erased-their-keys.md)
- [A repeated `enroll` left a certificate that made `restore` refuse](repeated-enroll-blocked-a-restore.md)

## Old, copied and cloned disks

- [A notary's bookmark was ignored once a damaged seat answered](bookmark-ignored-beside-a-damaged-seat.md)
- [A clone of a replica's disk forked the log](clone-forked-the-log.md)
- [A notary that is restored or cloned in mid-session gives its keys away (partly fixed)](cloned-notary.md)
- [A learner panicked when every voter had gone back](committed-members-overwritten.md)
- [A power cut soon after a restore or a move destroyed the copied folders](copied-folder-is-never-synced.md)
- [A backup on a second host voted under its original's id](copy-voted-beside-its-original.md)
- [A disk that went forward outranked intact ones](disk-goes-forward.md)
- [Empty disks counted towards the first history's quorum](empty-disks-counted-as-a-history.md)
- [Two folders that a move had left behind passed for originals](folder-left-by-a-move.md)
- [Four ways in which the log waits for an operator](halts-that-need-an-operator.md)
- [A replica lagged behind a position that the log had lost](lagging-behind-a-lost-position.md)
- [Beside release 0.4.0, a lost session could get a second commitment](loss-waited-for-an-upgrade.md)
- [After the operator's word, an old checkpoint made a sound replica set its folder aside](old-checkpoint-forks-a-sound-replica.md)
- [One rolled-back disk and one backup lost an entry](one-snapshot-and-one-backup.md)
- [A log that went back across a change of seats signed a second tree](roster-proof-not-judged.md)
- [A damaged folder was deleted, though it held the last copy of an entry](damaged-last-copy-deleted.md)
- [A last copy is erased or unread if its folder is unfinished or damaged](last-copies-erased-or-unread.md)
- [A folder that was set aside at a start was taken for lost](set-aside-folder-taken-for-lost.md)
- [A stolen key's claims halted the log for good](stolen-claims-outlast-the-thief.md)
- [Two old disks of five lost confirmed entries](two-old-disks.md)
- [A replica's backup could run beside it, and both voted](two-processes-one-seat.md)
- [A rollback went unnoticed though a notary remembered its receipt](checkpoint-was-never-acknowledged.md)
- [A copy that was written into a replica's own files was never synced](copy-over-own-files-was-not-synced.md)
- [Healthy replicas reported lost entries](false-alarm-after-contested-term.md)
- [A disk that was declared gone came back with later terms, and cut confirmed entries off the others](gone-disk-outranked-its-word.md)
- [The folder that a move left behind answered for its seat](left-behind-folder-answered-for-its-copy.md)
- [A whole folder was no answer for its seat after it had been copied](moved-folder-was-no-answer.md)
- [The middle folder of two moves answered for its seat](middle-folder-answered-for-the-last.md)
- [A moved folder was no answer for its seat if an old `damaged/` lay in it](old-damage-voided-a-moved-folder.md)
- [After every disk went back, the last copies of four entries were erased (open)](copies-erased-after-every-disk-went-back.md)

## The log's store, its damage and its repair

- [A local cluster couldn't start again after `revoke`](cluster-up-after-revoke.md)
- [`cluster up` refused its own folder after an early kill](cluster-up-killed-among-keys.md)
- [A refused `cluster up` made the next one delete the log](cluster-up-wipes-log.md)
- [A conversion that failed left the old folder worse off](failed-conversion.md)
- [One flipped bit in `replica.toml` left a replica in a crash loop](label-had-no-checksum.md)
- [The scrub didn't miss a file that was empty](lost-catalog-unnoticed.md)
- [A power cut could take a new root key with its folder](new-folders-not-synced.md)
- [A replica that met damage while it stopped panicked](panic-on-damage-while-stopping.md)
- [Another replica's wrong entries cost a sound replica its folder](peers-entries-taken-for-damage.md)
- [A quick rebuild raised no alert](quick-repair-raised-no-alert.md)
- [A panic in Raft left the replica running](raft-panic-leaves-replica-running.md)
- [Replicas gave up folders that the log needed](repairs-gave-up-folders.md)
- [After a failed sync, a restart trusted the page cache](restart-trusted-the-cache.md)
- [A crash inside a rewind cost the replica its Raft id](rewind-loses-raft-id.md)
- [After a power cut, damage passed for a torn end, and the batches behind it were erased](damage-passed-for-a-torn-end.md)
- [A thin volume that was briefly full made replicas set sound folders aside](failed-write-passed-for-damage.md)
- [A peer's false entries passed for damage to the receiver's folder](false-entries-passed-for-own-damage.md)
- [A damaged length in an old release's journal asked for up to 4 GB](old-journal-asked-for-gigabytes.md)
- [`log check` and `log recover` refused a proof of two fleets](proof-of-two-fleets-was-never-recovered.md)
- [`log recover` read nothing behind damage, and could take what the log had refused](recovery-stopped-at-damage.md)
- [A segment with different damage on each copy was never mended](segment-damaged-on-every-copy.md)
- [The last copy of an entry was overwritten if it lay in an unfinished catch-up](unfinished-catch-up-was-overwritten.md)
- [One bad page kept `log recover` from taking sound attestations](one-bad-page-hid-sound-batches.md)
- [With two syncs an append, proofs failed on slow disks](second-sync-failed-proofs.md)
- [Three faults in the store's newest files](new-files-of-the-store-met-damage.md)
- [A replica without its newest sealed file copied the whole log again](newest-sealed-file-cost-the-whole-log.md)
- [A passing read error at the start set every replica's log aside](read-error-set-every-folder-aside.md)
- [A replica's start synced every file of the log](start-synced-every-file.md)
- [A file that stopped a replica wasn't named](unreadable-file-went-unnamed.md)

## Elections, peers and slow disks

- [A log with slow disks resumed late after rival elections](untraced-seeds.md)
- [The log paused for over 2 s though it had a quorum](election-pause.md)
- [Emptied replicas never found the added seats](emptied-replicas-miss-added-seats.md)
- [Three replicas across regions stalled while a far follower needed a snapshot](far-follower-stalls-log.md)
- [An emptied replica in a far region waited long for its seat](far-learner-waits.md)
- [Silent connections used up a replica's descriptors](idle-connections-end-replica.md)
- [A replica never found a leader that had moved](moved-leader-never-found.md)
- [In a mixed fleet, a seat at a new address stayed `recovering`](moved-seat-in-a-mixed-fleet.md)
- [Under a leader of 0.2.0, `keys rotate` rotated nothing and succeeded](old-leader-hides-notaries.md)
- [One unsigned append halted the log](one-append-halts-log.md)
- [With slow disks, candidates kept unseating each other](slow-syncs-elect-no-leader.md)
- [With syncs of 450 ms or more, no new leader lasted](slow-syncs-halt-the-log.md)
- [With syncs of 2 s, a log that had stopped might never resume](slow-syncs-never-resume.md)
- [A 0.4.0 leader stored batches that upgraded replicas couldn't read](old-leader-cuts-a-key-digest.md)
- [`safe-to-stop` allowed the stop that halted the log](stale-safe-to-stop.md)
- [`status` named a seat's old address after a restore](stale-seat-address.md)
- [A leader whose port was closed led for ever](unreachable-leader.md)
- [A log that grew from one seat halted if the added replica restarted](growth-from-one-seat-halted.md)
- [One replica that returned with release 0.4.0 failed every proof](old-replica-failed-every-proof.md)
- [One wrong clock moved log time, if a seat was declared gone on its host](one-hosts-clock-counted-twice.md)
- [One slow clock of two held log time at the start of an outage](slow-clock-held-log-time.md)
- [A replica took an unreadable folder of keys for one without roster keys](unreadable-folder-of-keys.md)
- [After a mended jump of the clocks, one clock in 1970 halted the log](clock-in-1970-refused-honest-terms.md)
- [`declare-gone` on a host with a slow clock held log time back](slow-hosts-clock-counted-twice.md)
- [A notary whose machine was paused backdated a proof](a-paused-machine-backdated-a-proof.md)
- [A new log that crashed early waited for a founder that ran (open)](new-log-crashed-before-a-founder-had-a-batch.md)
- [A leader's pause passed for slow disks](pause-passed-for-slow-disks.md)
- [One slow clock held a log of two seats at the start of an outage (partly open)](slow-clock-held-two-seats-back.md)
- [A replica that missed the upgrade forked from the others](old-leader-forked-on-a-strict-notary.md)
- [Two guards against thieves halted honest logs](guards-against-thieves-halted-honest-logs.md)
- [A notary behind one follower got no key](lone-followers-refusal-never-counted.md)
- [A replica that lost power during a change of seats waited 30 s for its leader](append-waited-on-a-replaced-connection.md)
- [A slow follower cost the leader its place when other seats came back](claims-held-up-heartbeats.md)
- [A follower took over 20 s to make up for 7 (open)](follower-caught-up-slowly.md)
- [One silent name server kept replicas from dialling each other again](slow-name-server-halted-the-log.md)

## Reading and auditing the log

- [After a restore, `log audit` blamed a sound entry](audit-blames-a-sound-entry.md)
- [`log audit`, `dump` and `list` never followed a seat to its new address](audit-misses-moved-seats.md)
- [An audit could save half of each history](audit-saves-two-histories.md)
- [`log list` and `log dump` answered from a replica that was cut off](list-from-cut-off-replica.md)
- [`log list` still left out segments while a replica ran 0.3.0](list-is-short-during-upgrade.md)
- [`log list` left out whole segments](list-skips-segments.md)
- [A proof still verified with another receipt in it](proof-with-a-swapped-receipt.md)
- [A revoked replica told `log audit` where the seats were](revoked-replica-misleads-the-audit.md)
- [A restarted replica showed a checkpoint from before entries that it had confirmed](stale-checkpoint.md)
- [A store could choose a restore's history, and set its time and members](a-store-chose-what-was-restored.md)
- [On a narrow link the archiver fell behind, or stopped for good](archive-stalled-on-a-narrow-link.md)
- [Damage to an old part of an archive went unnoticed](archive-was-never-read-again.md)
- [After the log had grown, an archiver stayed ready on a stale copy](archiver-kept-its-first-seats.md)
- [After a fork, `log check --witnesses` only ever said to try again](check-retried-for-ever-after-a-fork.md)
- [The audit and the monitor each passed a log that had lost entries](checks-passed-a-log-that-went-back.md)
- [From afar, `status` said nothing of a replica that kept lost entries](far-status-hid-lost-entries.md)
- [A first audit on a narrow link kept the monitor from seeing a rollback](first-audit-blinded-the-monitor.md)
- [One flipped bit left nothing of an archive to restore](first-piece-voided-the-archive.md)
- [A backup that was meant for a bucket went to a local folder](mistyped-bucket-became-a-folder.md)
- [One damaged segment kept all later entries of an archive from being recovered](one-bad-segment-hid-the-rest.md)
- [`log recover` exited with 0, and left a cut-off backup's segments unread](recover-skipped-an-unfinished-backup.md)
- [`log recover` never finished with a slow signer, and crawled across regions](slow-signer-stopped-recover.md)
- [A store's settings and answers could crash or stall the tools, or leak a token](stores-settings-and-answers-crashed-the-tools.md)
- [Two fleets could start archives in one place](two-fleets-in-one-archive.md)
- [An object that could not be read voided the archive, or was silently left out](unreadable-object-voided-the-archive.md)
- [An audit of an archive alone kept no evidence](archive-only-audit-kept-no-evidence.md)
- [An audit skipped a history that began and ended between two looks](audit-skipped-a-history-between-two-looks.md)
- [A backup ignored a seal, and a restore took the dead branch](backup-ignored-a-seal.md)
- [One junk object made the archiver send its tail for ever](junk-made-the-archiver-resend.md)
- [A recovery forgot the keys that were registered before the damage](recover-forgot-the-keys-before-the-damage.md)
- [An archiver watched a log go on after every disk had gone back](archiver-let-a-rolled-back-log-go-on.md)
- [An earlier declaration excused a rollback that undid a later one](declaration-excused-a-later-rollback.md)
- [An archive lost its newest piece, and an audit took that for lag](newest-piece-vanished-unnoticed.md)
- [One flipped bit still left nothing to restore of an archive that 0.6.0 wrote](flipped-bit-in-an-unsealed-archive.md)
- [An audit's folder from 0.6.0 excused a lost history](old-audit-folder-excused-a-loss.md)
- [After a restore on slow clocks, `log recover` called honest proofs forged](slow-clocks-cut-the-lost-interval-short.md)
- [`--compare` said that the last copy held no log](compare-overlooked-a-set-aside-log.md)
- [An audit passed if it couldn't look for its findings](unsearchable-findings-passed-an-audit.md)
- [Release 0.6.0 restored a newer archive short, and didn't say so](last-release-restored-an-archive-short.md)

## Keys, revocations and dates

- [A leased notary's keys were never retired after a renewal](leased-keys-never-retired.md)
- [`keys rotate` counted two leased notaries of one name as one](leased-namesakes.md)
- [Proofs were misdated once most replicas' clocks jumped ahead](clocks-jump-ahead.md)
- [A jump of under a minute by most replicas' clocks misdated sessions](short-clock-jump-misdated-sessions.md)
- [After `log reset-time`, the warning about a full disk came late](days-left-after-reset-time.md)
- [One firewall rule made every healthy replica exit as revoked](firewall-taken-for-revocation.md)
- [An offline revocation moved every former replica's date to the present](offline-revoke-moved-the-dates.md)
- [After a network cut, a notary called its own key stolen](own-key-called-stolen.md)
- [A notary stayed ready with a retired key, and lost a POST's proof](ready-with-a-retired-key.md)
- [`status` didn't report two hosts with one relay's key](relay-twin-unreported.md)
- [The keys of replaced replicas signed proofs of any date](retired-keys-sign-any-date.md)
- [`revoke --retired` took out a replica that the log needed](retired-replica-stalls-log.md)
- [`revoke` advised taking a replica's address out of `fleet.toml`](revoke-advised-removing-a-seat.md)
- [Revoking a replica by its name left its live key valid](revoke-misses-roster-key.md)
- [Revoking the operator kept later revocations out of the log](revoke-refusal-called-unavailable.md)
- [`revoke` skipped a certificate that it couldn't read](revoke-skipped-a-certificate.md)
- [After about 3,550 revocations no member could be revoked](revoke-stops-at-1mib.md)
- [A revoked operator could drain a node that had lost the log](revoked-operator-drains.md)
- [A revoked replica's key could pass for the leader](revoked-replica-leads-notaries.md)
- [A stale fleet's folder completed a rival roster](rival-roster.md)
- [Wrong clocks made a replica's date too early, or too late for good](shut-out-dates-and-wrong-clocks.md)
- [After a pause a notary could take an expired ticket, and backdate the proof](stale-time-after-pause.md)
- [What a stolen key can still do (open)](stolen-replica-key.md)
- [A theft that is published with a retirement halted the log](theft-and-retirement-halt-the-log.md)
- [Another fleet's trust.json overwrote the kept copies](foreign-trust-file-overwrote-the-copies.md)
- [`revoke` missed the first of two issuers with one name](issuers-name-given-twice.md)
- [During a change of seats, commands judged a seat by a key that didn't sign yet](key-on-a-connection-passed-for-the-signer.md)
- [Leased nodes never served again after log time was reset](leased-nodes-stuck-after-a-time-reset.md)
- [`revoke --publish` dropped a published revocation](publishing-dropped-a-revocation.md)
- [Publishing advised revoking an honest leased node](publishing-reopened-a-finished-revocation.md)
- [A restore dropped a revocation that lay beside the root key](restore-ignored-the-copy-beside-the-root-key.md)
- [During a change of seats, `revoke` overlooked the roster that still signs](revocations-during-a-change-of-seats.md)
- [`revoke --publish` called a leased notary compromised while it made valid proofs](revoke-missed-a-leased-notary.md)
- [`keys rotate` succeeded while a frozen notary kept its old key](rotation-skipped-a-silent-notary.md)
- [A key that ended in a blank line was called malformed](key-with-a-blank-line.md)
- [`enroll` dropped the region of leased relays](leased-relay-lost-its-region.md)
- [A replaced replica's key added up with a stolen one](retired-key-adds-up-with-a-stolen-one.md)
- [After a restore, a compromised pod's proof stayed valid and was recovered](revocation-missed-a-lost-key.md)
- [The registrar gave leases to a revoked credential](revoked-credential-got-leases.md)
- [After a change of seats, a recovered proof never verified](rosters-date-voided-a-recovered-proof.md)
- [Publishing passed over a missed key, and accused an honest one](carried-thefts-were-misjudged.md)
- [`log seats` left the key of a host that was down unretired](change-of-seats-missed-a-dead-hosts-key.md)
- [A retired replica's date refused logged proofs for good](date-stayed-before-logged-proofs.md)
- [One replica's word failed sessions, and outlasted its revocation](false-leader-was-believed.md)
- [`log list` took no registrar's name](no-list-by-registrar.md)
- [`log recover` succeeded, and lenders refused the recovered proof](recovered-folder-kept-a-signers-date.md)
- [`log recover` could still leave a stolen pod's lost key valid](recovery-left-a-stolen-key-valid.md)
- [A replica's key logged entries in a notary's name](replica-key-spoke-for-notaries.md)
- [A restored folder missed a stolen host's key in use](restored-folder-missed-a-roster-key.md)
- [A leased notary that had started hundreds of times could not be revoked](restarted-pod-could-not-be-revoked.md)
- [`log seats` retired no key that it could not read, and could leave one that stopped a replica](seats-signed-from-unreadable-certificates.md)
- [A slow registrar made its notaries rotate their keys every second](slow-registrar-flooded-the-log.md)
- [With 10,000 revocations, nothing on a narrow link reached the log](revocations-locked-out-a-narrow-link.md)
- [With about 3,000 revocations, no ask could be read](revocations-overfilled-every-ask.md)
- [One slow clock halted an honest log](one-slow-clock-halted-the-log.md)

## Running and watching nodes

- [`drain` could wait for ever, and failed for a relay that `fleet.toml` didn't list](drain-limits.md)
- [The fleet's page stayed green with no ticket issuer left](fleet-green-no-issuer.md)
- [The fleet's page stayed green after its server froze](fleet-page-stays-green.md)
- [A node whose standard error had stalled never exited](no-exit-with-stalled-stderr.md)
- [A Node program never ended after leaving a frozen relay](node-never-exits.md)
- [A notary or a relay stayed `starting` beside a healthy log](node-stays-starting.md)
- [The fleet's page didn't fit, and a proof's age stood still](screens-stand-still.md)
- [The status called a log healthy that couldn't sign](status-omits-added-seats.md)
- [An alert gave a disk's seconds as days](alert-gives-seconds-as-days.md)
- [The chart's disruption budget forgot a missing replica](budget-forgets-a-missing-replica.md)
- [`log safe-to-stop` missed a cut link between the followers](leader-was-safe-to-stop-despite-a-cut-link.md)
- [`log seats` answered for a log that it couldn't reach](seats-answered-without-the-log.md)
- [The chart didn't render for a region with a blank list of replicas](chart-refused-blank-replicas.md)
- [An interrupted `init` or `enroll` couldn't be repeated](interrupted-init-and-enroll.md)
- [A notary's own page of the fleet stayed green without relays or ticket issuers](notarys-page-knew-no-members.md)

## The example marketplace

- [The example started with an open officer's page, or with a template that no borrower could use](example-bad-settings.md)
- [A decided application showed no decision after a reload](example-decision-hidden.md)
- [The example forgot an approved loan in a power cut](example-forgets-loan.md)
- [The example lost a proof that was shared while its back end restarted](example-loses-a-shared-proof.md)
- [The example declined an account's true holder](example-own-name-declined.md)
- [The example's page waited for a paused back end with no limit](example-page-waits-for-ever.md)
- [The example missed a first loan when two banks spelled the holder differently](example-second-loan-hidden-by-spelling.md)
- [A middle initial hid the holder's first loan from the officer](example-second-loan-unflagged.md)
- [In the example, one typed name sent every later borrower to an officer](example-typed-name-refers-everyone.md)
- [An applicant could undo an officer's decline](officers-decline-undone.md)
- [The example dropped a shared proof, and its screens hid causes](example-drops-a-proof.md)
- [A link said "Your loan is approved" with another applicant's decision](anothers-approval-on-screen.md)
- [Replacing a template stranded the proofs that waited for an amendment](new-template-strands-a-proof.md)
- [A shared proof was deleted before the back end had it](shared-proof-deleted-too-soon.md)
- [Screens that stopped listening, or said the wrong thing](stale-screens.md)
- [An application that was given up still became a loan](withdrawn-application-becomes-a-loan.md)
- [The spare key stranded waiting proofs](spare-key-stranded-waiting-proofs.md)
- [A withdrawn amendment still approved loans](a-withdrawn-amendment-still-approved-loans.md)
- [The example's officer was misled, or stuck](the-examples-officer-was-misled-or-stuck.md)
- [An invalid proof made its bank green](an-invalid-proof-made-its-bank-green.md)

## Tests and tools

- [`bench --json | head -1` could panic](bench-closed-pipe.md)
- [A browser test counted a session that was free](browser-test-counts-a-free-session.md)
- [A browser test left a tab behind, and counted on a notary that never pauses](browser-test-leaves-a-tab.md)
- [A browser test's click missed its button](browser-tests-click-misses.md)
- [The example's statements asked the borrower about their own account's number](statements-asked-for-a-tick.md)
- [A test in Chromium hung CI](browser-tests-hang.md)
- [Browser tests that could lose a race with the extension](browser-tests-race-the-extension.md)
- [The fault tester ran out of files in a mixed crowd](fault-tester-runs-out-of-files.md)
- [Small bugs that the last testers saw, and that we didn't try to fix](left-by-the-last-testers.md)
- [A test of a lying notary failed on a busy machine](liar-never-got-its-hello.md)
- [The log's tests and other clusters took each other's ports](log-tests-take-each-others-ports.md)
- [Tests that were loosened after they had failed](loosened-tests.md)
- [A test of a lost relay failed once in 128 runs](planted-record-test-failed.md)
- [The simulation took an old process's status for the new one's](simulation-observer.md)
- [A test paused a notary that no longer had its session](spare-overtakes-a-tests-notary.md)
- [A test of the one rule failed now and then](substitution-test-failed-once.md)
- [A test accepted a body that Caddy had cut](test-accepts-a-cut-body.md)
- [A test's thief asked a replica that was starting anew](thief-test-met-a-restart.md)
- [A ready session under a template overflowed a thread's stack](ready-session-overflowed-the-stack.md)
- [A template's proof dialled a notary for a spent login](spent-login-dialled-a-notary.md)
- [The test link capped TCP's window to another machine](test-link-capped-the-window.md)
- [The benchmark's borrowers had no distance to a notary](bench-lost-its-regions.md)
- [A test of a frozen relay saw no second attempt](test-froze-the-wrong-relay.md)
- [WebKit now and then called an honest ask untrusted](webkit-corrupts-locals.md)
- [The fault tester's fleet never came up](test-killed-a-log-that-was-too-new.md)
- [The link's window worked only on its tests' seed](link-tests-fit-their-seed.md)
- [No test tried some guards of towers, folds, AES-256, pauses and P-384](protocol-guards-untested.md)
- [Some flipped bits in the borrower's S-box parcel went unnoticed](sbox-parcel-flips-unnoticed.md)
- [The log's tests left three rules unchecked](simulation-checked-too-little.md)
- [The fault tester misjudged a lost region](tester-misjudged-a-lost-region.md)
- [The test of a full listener failed by chance](idle-connection-dated-late.md)
- [A Kotlin test stopped a flow before its session was seen](kotlin-test-raced-its-session.md)
- [A fault test excused a lost POST whichever relay had carried it](strikes-excused-the-wrong-relay.md)
- [Two tests failed in one of three runs after the speed work](two-tests-after-the-speed-work.md)
- [Checks that could not fail, and a test bank that panicked](checks-that-could-not-fail.md)
- [The strikes missed their steps](strikes-missed-their-steps.md)
- [A test took a session's connection for the survey's](test-took-a-session-for-the-survey.md)
- [A certificate's date spelled a hidden amount](a-certificates-date-spelled-an-amount.md)
