# What a template never mentions

This replaces "Next pages" in [misleading-pages.md](misleading-pages.md), which left a bank's own paging to the author's care. [The specification](../docs/spec/old-templates.md#neighbours) has the rules.

## The problem

[A review](reviews/misleading-proofs.md) got "each of 1" beside `has_more: true`, "no loans" beside an error, "none" after a tested value was renamed, and funds beside a debit flag. All four mislead through something that the template doesn't mention, and a list of key names would never end.

## Version 2

| Option | Why not, or why |
|---|---|
| A required key by which the author says that the list is whole | The author says it once, of one page, and nothing checks a borrower's |
| A list of keys to ignore | It invites a pasted list with `has_more` in it. It can't say that `total` is a count, or what values a filter may meet |
| A decision for each place: anything, one of some values, or a list's length | Kept. One mechanism covers paging, errors, flags and renamed values |

A member counts as tested by its position in the page, not by its place. Otherwise one field's test of the currency would excuse another field's row.

My first version knew only objects. A row such as `["June", "DR", 6]` has the same debit flag, so the scalars of an indexed array are neighbours too.

We didn't apply the strict rule to version 1. That would fail closed for everyone, but refuse each stored template whose page has a member that it doesn't mention, such as a name beside a list. The price is high: [a review](reviews/neighbours-and-patterns.md) got 147 of 180 misleading pages past version 1, and 41 past version 2.

`template new` was to write version 2. But it sends no request, so its draft would refuse every page with a member that isn't a field, and a script that drafts and then proves would break. `template try -o` has a page, so that step makes version 2.

## The corpus

`crates/proof/src/tests/templates/paging.json` has 19 honest pages, 18 that go on and 11 errors. They are model-written, from memory of the shapes of Open Banking UK, the Berlin Group, FDX, Plaid, Stripe, JSON:API, HAL, Relay and OData, with six home-made envelopes. An honest page counts as refused if it is with 0, 1 or 2 rows. I chose the rules with these shapes in mind, so the rates are better than those of an unseen bank would be.

| Rule, besides a link with the relation `next` | Honest pages refused, of 19 | Others that pass, of 29 |
|---|---|---|
| None | 0 | 24 |
| Any container that isn't empty | 12 | 10 |
| Any link | 9 | 15 |
| Any integer above the list's length | 4 | 17 |
| Any `true` outside a list | 3 | 19 |
| Those four | 16 | 3 |
| A `true`, unless beside a capitalised word | 2 | 19 |
| A link to the request's own path with another query | 0 | 19 |
| An integer above a length that the request asked for | 0 | 23 |
| A sentence, where no field has a match | 0 | 17 |
| The last three | 0 | 11 |
| **The last four: version 1** | **2** | **6** |
| **Version 2, recorded from one honest page, with "any" for every question** | **1** | **2** |

I had expected plain types to do. They don't: honest pages are full of containers, links and numbers. What helped was the request, which says what a link to another page and a page's size look like.

**No rule by type is right on all of them.** `{"success":true,"loans":[…]}` and `{"has_more":true,"loans":[…]}` differ only in a key, and so do `"name":"timeout"` and `"error":"timeout"`. The test for `true` costs two honest pages, that one and Stripe's balance with `livemode`, and stops five that go on or failed, among them Stripe's, Plaid's and Relay's only sign. I kept it, since its refusal names a one-line remedy and a pass would be silent. For what still passes, the verdict of version 1 says "on this page".

In version 2, the honest page that is refused has links which the author's page lacked. The two that pass needed the author to write `["self"]` and `[true]`.

The first build judged version 1 in the prover alone, on the parsed page (commit 50080e0), because format 3 answers no new question. That stops no dishonest borrower. Once there was a format 4, each sign became a question to hidden bytes, with the same results on the corpus.

The five places of `next` stay. Stored proofs answer exactly those questions, and they catch a link whose path isn't the request's. A decision on such a place now lifts it, which also mends the honest page whose `next` is a date.

## What it costs

In the test profile, on a machine with a load of about 70 on 32 cores, so the times are rough. Each is the least of 21 runs, with the versions alternating.

| Page and fields | Version | Prove, ms | Verify, ms | Proof, bytes |
|---|---|---|---|---|
| 405 bytes; a shown field and a filtered bound | 1 | 22.2 | 15.1 | 218,643 |
| | 2 | 22.1 | 15.3 | 218,530 |
| 89 KB; a balance before 1,000 rows | 1 | 241 | 35 | 566,212 |
| | 2 | 190 | 32 | 551,393 |
| 89 KB; a sum over 250 of 1,000 rows, of four kinds | 1 | 223 | 44 | 607,021 |
| | 2 | 244 | 41 | 614,585 |

A second run of the last pair, with version 1's signs ignored, gave 192 and 190 ms, so that difference is noise. Disclosing a key is cheaper than proving that it differs from a selector's.

Version 2 must reach the end of each object, and a walk would show the length of every value in the 1,000 rows, which version 1 hid. So a long container that is "any" gets one shape for its inside. Walking it instead took 168 ms against 190, in separate runs, and gave 560,680 bytes. I kept the shape for what it hides.

## A search for disagreement

A prover and a verifier that ask different questions would refuse honest proofs. I ran about 2,400 random pages, with escapes, long neighbours and JSON inside strings and attributes, through both versions with real proofs. Each of the 1,990 proofs that were made verified. The search did find two faults in what `template try -o` wrote: it missed a place when two picks read each other's rows, and it could write a decision inside another. Both have a test now.

## A second model's review

A model that wrote none of this tried fresh spellings with the commands, and 52 lying provers, which all failed.

**Version 2 let five kinds through:** paging in headers, a row skipped by `==true` for `null` or by `==null` for `""`, rows keyed by a currency, a container beside an indexed scalar, and a `!=null` that counted as a test. All are now refused. Headers are held only where there is a decision, since proxies add their own. It also refused one honest page, of a customer with no account of the filtered kind and so no nested list.

**Version 1 refused 25 of its 44 honest pages,** which were dense in flags on purpose. So my corpus had flattered the signs, as I feared. `?v=2` counted as a page's size, `?format=csv` as another page, and `Ann van der Berg` as a message. Now a page has five rows at least, a link needs a digit or eight bytes, more texts count as names, and a total with only a lower bound is spared. That loses `?after=abc`, so **version 1 now refuses 2 of the 19 and passes 7 of the 29**. The table above is from before this, when the pages that go on had two rows; they now have five.

On its second pass 14 of the 44 were refused: ten for a `true`, two for a `next` that is no link, and two for a message beside an empty list. It also found that a header's count must not come decided, since a proxy's 2 ms can equal two rows.

## Gaps that the review left

[closed-rules.md](closed-rules.md) replaces the last two, and version 1's rule for `true`.

- **`{}` for `[]`.** A new decision for a list's kind wasn't needed, since only an object's rows have `~keys`. An empty array still passes for an object, because PHP writes an empty map so.
- **`rel=last`.** Refusing it outright would refuse banks that link a single page to itself. Comparing its address with the request's fails when the bank adds `page=1`, and would disclose it. So the author decides, and `"any"` lets a later page through.
- **A header that the author never saw** still passes. Nothing but its name tells `x-ms-continuation: abc` from a CDN's `cf-ray: abc`, and a CDN's headers vary by region and by day.
- **A currency in a skipped row** still passes. Nothing in `[{"name":"balance",…},{"name":"currency",…}]` tells it from a list of accounts, whose other rows must stay hidden and free.
