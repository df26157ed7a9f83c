# Running 300 banks

A model that tried the product as a marketplace found that nobody could tell which bank was broken. A wildcard certificate's new key failed every borrower, `probe` took no template, usage by tenant was only in log lines, and no id joined a failed ask to a node's log. [The reference](../docs/spec/many-banks.md) has what was built.

## Probing a folder

`template probe` and `template amend --probe` now share one handshake, so the cure sees the server that the check saw.

Three hundred copies of one template took 2.6 s against one nginx on loopback, in one run on a busy machine. A frozen server was reported after 30 s.

| Choice | Taken | Left, and why |
|---|---|---|
| Expiry | A second handshake, with the chain judged as of a later day | Reading the leaf's date saves the handshake and gives a day to print. But it misses an intermediate that lapses first, and the earliest date of all that are sent is wrong for a cross-signed chain. The path builder already knows |
| Requests | None is sent | `probe` also asks for the home page, under its own User-Agent. Templates now send the browser's, so a filter that refuses the probe would raise an alarm for a template that works |
| A host that the lender fills in | `unchecked` | The parser's stand-in is somebody's host name, and must not be dialled |

## Usage by tenant

A notary gives a label to the first 256 tenants that it admits, and counts the rest as `_other`. That is at most 771 series a notary, or 154,200 for 200. Only admitted sessions count, so a label takes a valid ticket. Dropping the least recently used label would suit tenants that come and go, but it bounds only one scrape, and not the series that Prometheus stores.

The dashboard's queries are parsed by `promtool`, and each metric that they name is looked up at a running fleet. It has not been opened in Grafana itself.

## The alarm

The obvious rule is a rise of 10 points over the week before. We simulated 100,000 spans at a steady bank for each row, with seeded draws, and counted false alarms with and without Fisher's exact test at 1 in 100,000:

| Usual share | Attempts in the week | In the span | Rise alone | With the test | Attempts that a total outage needs |
|---|---|---|---|---|---|
| 5% | 70 | 10 | 9,102 | 0 | 5 |
| 5% | 700 | 4 | 18,474 | 0 | 4 |
| 5% | 700 | 100 | 13 | 0 | 4 |
| 5% | 7,000 | 42 | 432 | 0 | 4 |
| 30% | 70 | 10 | 26,839 | 0 | 12 |
| 30% | 700 | 4 | 35,065 | 0 | 10 |
| 30% | 700 | 100 | 2,229 | 1 | 10 |
| 30% | 7,000 | 42 | 9,059 | 1 | 10 |

Three kinds at 300 banks are 21,600 tests a day for the hours alone, which is why the threshold is so low. The draws are independent and real borrowers aren't, so expect more false alarms than this. The rise stays in the rule because at a large bank a harmless one is significant.

We added a fourth kind, `silent`. A report is the borrower's choice, so a bank can break with no report at all.

## An id for a failed borrower

A notary logged a session's id, which no report had, and a relay logged no connection.

The plain design has the marketplace put a random id in the ask, and both nodes log it. It breaks three things:

- The marketplace learns how each attempt ended, without the borrower's consent, if it can read the notaries' lines, as one that runs its own fleet can. `attested` followed by `not_shared` hints that a bound wasn't met. A tenant for each applicant gives the same away today, but the id would make it the default.
- A relay sees the id beside the bank's name, and a notary's line has it beside the session's id, which leads to the log. Whoever runs a relay and reads notaries' lines could name each logged session's bank. Today that takes matching times, or the ticket in both nodes' memory.
- One id on several lines keeps the number of a list's pages, which [a notary holds only in memory](../docs/spec/personal-data.md).

So the borrower draws the id, no node gets it, and each connection carries a tag that only the id can recognise. The id leaves in a report that the borrower chooses to send. A report then tells the operator the bank of that attempt's sessions, and of no others.

| Choice | Taken | Left, and why |
|---|---|---|
| The tag | 8 random bytes, and 8 of their hash under the id. `trace` reads the logs | We first designed HMAC(id, `n`) for connection number `n`, so that `trace` could print tags for any search tool. But Rust dials notaries and JavaScript dials relays, so they would share a counter, and the report would need the count, which tells the number of a list's pages even to a marketplace that reads no logs |
| An id's life | One call, or in a flow one proof | One for a client would join all the borrowers of a long-lived prover. One for a flow would let a report give away an earlier fetch that missed its bound |
| After a fetch that may depend on a bound | The flow moves on to an id that no connection has had | Sending no id would itself tell of the bound. Drawing one only at the next proof isn't enough: an app in the background begins none, and can still report that no login was seen |
| Refusals | Logged with their tag, 100 a second at most | They cost no ticket, so a stranger could fill the disk. Leaving them out would lose the commonest report, `service_unavailable` |
| A relay's line | The tag and the end | A tenant can be one applicant's, and is in the notary's line too |

It adds 16 bytes to a hello, and 41 to a relay's first message. We didn't time the relay's line, which goes through the same queue as a notary's.

## A newcomer's trial

A model that followed the guides at a bank of its own found these.

| Finding | What we did |
|---|---|
| The example approved a loan under a template that tested no amount | It refers the application unless the report has a lower bound of 5,000 or more. Refusing the template would rule out a lender that decides by statements |
| `/statements/ID.pdf` had no template | An extension may follow an id that a page gives. We first allowed it only under `pages.each`, but a draft fetches its sample without that key |
| An empty list of statements was reported as a changed page, and raised the alarm | It is `unmet`, which can't be reported |
| `template new --next` can leave out the login cookie | Open. Asking about each cookie that differs would break scripts that rely on its being left out |
| A series of files is labelled by pages, and totals have no currency | Open |

The check of a table's period searches the request for its two days. A model that reviewed it found that it counted a URL's fragment, which is now left out. We kept the search, since the author declares the period and the search can only refuse. It still passes a day that stands under another name than the bank's filter. We didn't build a period for `days=90`: its ends depend on the bank's time zone, and it includes today, so its pages could shift.
