# Closed rules for headers, other rows and caches

[A review](reviews/neighbours-and-patterns.md#still-open-in-version-2) left spellings that version 2 could have noticed. Each came from something that passed by default. [The specification](../docs/spec/old-templates.md#neighbours) has the rules. All pages below are model-written, so the counts compare designs and are no rates for real banks.

## Headers

[neighbours.md](neighbours.md) let an unseen header pass, because nothing but its name tells `x-ms-continuation` from `cf-ray`. That is true, but the name is enough if the list is of what is harmless.

| Option | Verdict |
|---|---|
| Judge an unseen header by its value, such as a number or a flag | Misses every cursor, and must look into hidden values |
| Require a decision for every header | A CDN's headers vary by region and by day, so honest pages fail where the author can't see it |
| Require one for every header but the usual ones | Kept. A gap in the list refuses a page and names a one-line remedy, and misleads nobody. Names are in every proof already, so it costs no byte |

It applies to every request of version 2, and not only beside a list, since `X-Currency` misleads as `X-Has-More` does. Nearly all names are exact: `x-ms-*` and `x-amz-*` would admit both firms' cursors. `Link` is closed by its relations, since CDNs add `preload` to it.

A packed header had to be JSON. Pairs and, failing those, words by position now give every text places. A header is parsed once, and a place in one type.

## Other rows and empty containers

I agreed at first that nothing tells `[{"name":"balance"…},{"name":"currency"…}]` from a list of accounts. The author can, so `~others` asks. The alternative was to make the author list the tested values for every filter. That shows the word "currency" and never its value, asks twice for a filter with two tests, and does nothing for an index. `try` asks even where the author's page has a single row, or the first customer with two accounts would be refused. The price is one more line in most templates.

My first rule let every candidate of `any` pass as meant. `$[*].value` then picked the balance beside a row of pesos, so unpicked rows are other rows too.

`~empty` isn't asked in advance beside `["ok"]`, since an author who answers `"any"` to everything would undo that. It is for a filter's absence, where an empty list is often honest. An object that lacks only some members still proves an absence: the APIs for which `optional` is written omit others too.

## One match

`$.loans[*].owed` with `at_most` printed no scope at all, and a lender reads it as the debt. Version 2 now holds it to a whole list. Trying cousins gave three more: `equals` on a wildcard, `[-1]`, and an `optional` index. A lower bound is spared, since further rows can't undo it.

## Caches

[A review](reviews/json-again.md#caches) found that this rule refused many honest pages, and narrowed it. [The next](reviews/json-again.md#a-third-review-with-drafting) replaced its words by phrases.

A hit without `Age` breaks RFC 9111, so nothing that rests on the standard can catch it.

| Evidence | Why it isn't enough |
|---|---|
| The request's `no-cache`, or the response's `no-store` | The cache that drops `Age` is the kind that ignores these |
| `Date` | It counts already. Such a cache may write a new one |
| `Expires` less `max-age` | It would date a page whose `Date` is new, but an honest `Expires` of 1970 beside a `max-age` would be refused |
| `Cache-Status` alone | Sound, but leaves `X-Cache` |
| Any cache's verdict must say that it asked the server | Kept |

So there is a list of words, but of those that vouch for a page: `UPDATING`, `warm` and `1` are refused without being on any list. Disclosing the reports would be simpler, but `Cache-Status` may have `key=` with the request's hidden values. An automaton costs 1.9 KB of a 196 KB proof, and making it takes 7 ms once in a process, in one run on a loaded machine. It took 12 while it followed every word to a report's end. A page with no report, or with `Age`, doesn't make it.

## A second round

I then played the author with `template try --response`, answering `"any"` unless a case gave a decision, and tried 64 new misleading responses and 28 honest ones. At first 14 passed and 4 were refused. Among the 14 were a second link without a relation, a folded `rel`, `CF-Next-Cursor` under a prefix of the usual headers, and "no source is down" in an empty list. Now 6 pass and 1 is refused:

| Response | Why |
|---|---|
| Three with a cursor, a currency's row or an empty list | `try` asked about the very place, and the answer was `"any"` |
| Two objects that kept an `id` and lost the `optional` member | An honest customer without that member looks the same |
| `X-Has-More true`, without a colon | It is no header to any client, and stays hidden since it may be the rest of a cookie |
| Refused: an honest `X-Version` that the author's page lacked | The error gives the line that allows it |

## Version 1

It must prove `{"success":true,"loans":[]}` and refuse `{"has_more":true,"loans":[…]}`, with no record of the page. The corpus is that of [neighbours.md](neighbours.md#the-corpus).

| Design | Honest pages refused, of 19 | Others that are valid, of 29 | Also disclosed on the 19 |
|---|---|---|---|
| Signs by type alone, as before | 2 | 7 | Nothing |
| **A `true` is excused by a key that is known to be harmless; `success: false` is a sign** | **0** | **6** | Those keys and their flags |
| That, and the verdict quotes the booleans beside a list | 0 | 6, and none has a boolean to quote | 7 flags |
| That, and it quotes scalars of up to 24 bytes | 0 | 6, each with its sign quoted | 33 values more, among them an IBAN, two customers' names and two cursors |

I chose the keys with the corpus in view, so its 0 flatters them: `"paperless": true` beside a list is still refused. Quoting was counted on the corpus and not built. It leaves `valid` true for a program, which is what decides a loan, and it discloses what a stored template had promised to hide.

Two more honest pages now pass, each at a price. A message beside an empty list passes if `success` is true, even if it says that a source is down. A bare `next` that is a day passes, even if it is a cursor.

**`template new` still writes version 1.** With a saved page it would be a twin of `template try --response -o`. By fetching one it would send the login unasked. Either way it must write `"?"`, which breaks a script that drafts and then proves, or `"any"`, which calls a list whole on nobody's word, or the author's own values, which refuses the next customer and stores personal data.

**What can't be had.** Version 1 can't refuse a currency, a debit flag, a bare cursor or a paging header without refusing honest pages that differ from those only in a key's meaning. So such a proof now says, among its cautions, that these weren't tested.
