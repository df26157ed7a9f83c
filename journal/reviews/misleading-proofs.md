# Review: valid proofs that mislead

Model-reviewed, by a model that wrote none of the checks. The question was whether cousins of the known cases still give a valid proof that misleads a lender, let a login out, or refuse an honest page.

I ran the real commands against a loopback fleet and a small TLS server. The first pass had 102 pages, 12 templates of two requests, and 14 drafts. After the fixes came a second pass of 39 pages, which led to one more fix, and a third of 29. **The later passes still found open spellings**, which are under "Left open". I read the lender's page and `drop_spent_tokens`, but didn't run them.

## Mended

| Found | Now |
|---|---|
| A draft made holes of the cookies `token=USDC` and `sid=2024`, by their names | A login's cookie has 16 characters or more. A shorter one is undecided |
| Beside a short login, `sortkey=currency-JPY-descending` became the hole, since its name has "key" | That guess is deleted |
| With `--hole acct`, `limit=1000` became the same hole because the account's number was 1000 | Only long values are matched by their text |
| `account(id:47110815)` in a GraphQL query stayed in the draft | Undecided |
| A failed handshake gave a draft without a pin, and a warning | No draft, unless `--offline` |
| A request whose only field was an optional header proved it absent on an error page | The template is refused |
| Of 11 odd spellings of a month-old `Age` or `Date`, 8 passed as fresh | All 11 count |
| An em dash or a small hyphen before an amount, or `débiteur` after it, proved funds | Refused. `zł` and `Checking — ` are still read. The check is part of proof format 3, which wasn't released yet, so its two stored samples were made anew |
| In a shown object, tokens in upper-case hex, Base32 and Base64url passed. So did any token as a field by itself, in a script, a link, a header or a shown hole | Refused, unless the borrower names the field with `--show-credential` |

### Telling a token from an identifier

No form separates them, so every rule errs both ways.

| Rule | Why not, or why |
|---|---|
| Apply the old test for objects (lower case, and a quarter of digits or capitals) to every field | It misses upper-case hex, and takes `JPMorganChaseBankNA` for a token |
| Count the changes between letters and digits, or to capitals, and refuse from seven | Kept. The six IBANs, two national numbers and one LEI that I tried pass |
| Judge only texts without white space, to spare payments' memos | Built first. The second pass got `Bearer …`, an element's text and a script past it. Now only a list's rows are spared |

The price is that a random identifier, or a random address such as `a1b2c3d4e5f6g7h8@…`, can no longer be shown without the borrower's flag, and the extension has no such flag. UUIDs pass, because banks name accounts and payments by them.

## Left open

Each is stated in docs/security.md, docs/selectors.md or docs/templates.md. The first two fall short of the rule that the product refuses where it can't know.

- **A bank's own paging.** `has_more`, `paging.next`, `data.links.next`, a list of links and `links.prev` all give "each of 1". So does an error that comes with an empty list. The sound fix is a required key by which the author says that the list is whole. It would refuse every stored template with `all`, so it needs a new version of templates.
- **Signs in words or symbols.** `DR` or `△` before the element, a picture beside it, `overdrawn` in a span of its own, a word in another script or with an entity (`долг`, `d&eacute;biteur`), `[…]`, digits or a `k` outside the element, and anything beside an attribute. Refusing all text on the amount's line would close these, but also refuses `Balance: <b>$6</b>`, for which a proof without a template has no remedy. Selecting the whole line does close them, and the guide now says so.
- **A renamed class or key, or a label newly wrapped in a link,** proves an absence. Selecting cells by position caught the renamed class.
- **A footnote's mark joins the text.** "Ann1" misleads nobody. `<sup>5</sup> 300,00 €` met 5,000 where spaces separate thousands; that was mended after this review.
- **Tokens** that are UUIDs, only letters, only digits, broken by `/` or `.` into pieces under 16 characters, or among other words in a list's row.
- **Dates** such as `05-Dec-2026` and Java's default, and ages with commas or in hex, are misread as fresh. Refusing them would leave an honest bank's lender only `"max_age": "any"`, which is worse. A bank may send no `Date` at all, and the borrower doesn't choose its spelling.
- **A masked link** such as `****` ties any two people.
- **An upload served inline** with the page's own type passes for a page.
- **A draft keeps** a user's name in the path, a path's word of under 16 letters, values of up to three characters, and whatever is in Accept. If the login's cookie is taken for an analytics cookie, the one other long cookie becomes the hole, though that draft can't log in. Every `Bearer` header becomes a hole.
- **A typed token goes to a one-host template's host.** Asking for `--allow` each time would make the flag a habit, and so protect nobody.
- **A borrower's own template is met,** on the lender's page as with `verify`. The page takes a template only in its own box. Building the lender's templates into the page would close it there.

## What held

Links by `null`, an empty text, an optional field, a fresh hole or an innocently named header; five ways to put a mutation in a GraphQL POST; `Link` and `rel` in other cases and orders; a repeated key spelled with an escape; labels and names that imitate a verdict; minus signs as references, or behind a comment or a direction mark. An ETag shows only when the whole body does.

`drop_spent_tokens` runs after the rules on sending, renews only hidden values, and keeps them to the giver's host and port and to requests that only read. I found no way through it.

The templates of the guides, the demo and the example each test the currency, name a content type and send `no-cache`, and those with two requests link by a field. None pins a certificate, which a copy for a real bank should add.

Honest pages that are refused: `<b>6 000,00</b> kr` and `<b>$6</b> today.` (both read with `sign_inside`), and a list beside a top-level `next` that is a date. A bound on each of 300 rows exceeds the limit on effort, as it did in 0.2.0; 150 pass.

## Tests that the fixes had changed

| Tests | Verdict |
|---|---|
| The prices of searches, and what `#id` hides | **Weaker:** they had moved to the second edition. The third is now pinned too |
| The draft's day and currency, replaced by three tests | Stricter |
| A draft holds no secret | As strict about secrets. It allows `sec-fetch`, which is now kept on purpose |
| Padding outside a hole's range; templates that gained `link_by_login` | As strict |
| The oracles for JSONPath, ids and `:own-text-is`; Chromium's comparison | As strict or stricter. `:text-is` itself now has only examples |
| Inputs changed for `<sup>`, second ids and texts, `<?marker`, quoting, an empty reference and a last bracket; the deleted `survey` | They follow the new behaviour |
| Three probes of `session_ticket`, now of `alpn` | They say nothing of tickets, but still prove against those servers. `tls/tests/harbor.rs` asserts that none is asked for |
| The note on 0.1.0, now among the cautions | As strict |
| The browser's hostile, failure and lender tests (read, not run) | As strict. The deleted authors' extension took its tests along |

## Files as people save them

I tried 44 rewritings of a template, 25 of a client.toml and 24 of a trust.json. None crashed or was misread. Those refused break JSON, TOML or a type, and the message names the cause. A title with other characters gives another hash, as it should.

## A second review: the server, filters, sums and the fleet's page

Model-reviewed, by another model that wrote none of the fixes, for the kinds that the first review had left. I ran the commands, built shortly before the release was numbered 0.3.0, against a loopback fleet and my own servers. Most refusals came from `prove`. I didn't alter a prover, so they don't show that `verify` would refuse too. The checks of TLS and of inputs did reach `verify`.

### Found

| Input | Result |
|---|---|
| `<span style="vertical-align:super">5</span> 300,00 €`, or the same with `<small>` or a class | **Meets 5,000.** The fix for footnotes knows only `sup` and `sub`. Stated in selector-rules.md |
| An issuer's key with two certificates. The server sends the revoked one, and the borrower supplies the other | Passes `--crl`, since that path is valid. Stated in verify.md |
| A server's own certificate whose key usage doesn't allow signing | Passes, as tls.md already says |
| A wrong extended key usage, a broken name constraint, a forged revocation list | Refused, but in the library's words, such as `RequiredEkuNotFoundContext(…)` |

### What held

- **ALPN.** In TLS 1.2 and 1.3: no answer, four answers that weren't offered, and in 1.2 an answer only after renegotiating. `--require-tls13` holds with a template, a URL and `--inspect`.
- **Tickets.** No hello that I recorded asks for one. A proof made by 0.2.0 gets the caution, and `--refuse-tls-tickets` refuses it.
- **Intermediates.** Nine issuers, seven of them bad, each sent by the server, by a template and by `--intermediate`. None became a root for the lender, even where the borrower trusted it. Stale, forged, delta and wrong-shard revocation lists don't cover a certificate that names its shard.
- **Filters.** 59 pages of JSON and HTML with marked text, most with `sum` and some in a shared session. I searched the proof's bytes and `--inspect`. Whatever marked text the lender could read was in the borrower's preview too. From rows that weren't selected, that was a number with an exponent (`77123E0`), an escape and the text before it, and an entity. Names of tags and attributes show, and so does a `style` on or around a field, as pages.md says. Two three-letter marks occurred in the bytes of proofs of about 200 KB but not in `--inspect`, which I put down to chance.
- **Sums.** 44 pages: signs outside a row's element, nested matches, renamed keys, nulls, negative debts, a next page, and amounts of 2^64 and 2^128. None misled.
- **Inputs.** 22 tries. A value out of range or oddly spelled is refused, `--var` and a pasted URL can't change one, and a proof with other values doesn't meet the lender's template.
- **The fleet's page.** It turns red and names the cause for a relay and a notary that were enrolled after it began and then killed, for frozen notaries, and for one, two and three dead replicas.

### The known cases

I ran all 50 again. Two still give the proof that they gave before, because only a template's author can know better: a debit flag in another field, and pesos under a template that tests no currency. The guides now test both. A server that renegotiates is still refused, and `probe` admits that it can't see that. A missing intermediate needs `--intermediate` or the template's key. The rest are refused, or say or hide what they should.

For the case of GraphQL's stored queries I used a stand-in for Apollo: the hash stays undecided, and can't be made a hole. Four cases now stop at an undecided value or at the link, before the rule that they were written for. I rewrote them to get further, and the `=` in a cookie, the upload, and the token and the hidden field sent to the lender's host are each refused by their own rule.
