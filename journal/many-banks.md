# Running 300 banks

A model that tried the product as a marketplace found that nobody could tell which bank was broken. A wildcard certificate's new key failed every borrower, `probe` took no template, usage by tenant was only in log lines, and no id joined a failed ask to a node's log. [The reference](../docs/spec/many-banks.md) has what was built. The id was designed and not built.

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

## An id for a failed borrower: designed, not built

Today a notary logs a session's id, which no report has, and a relay logs no connection.

The plain design has the marketplace put a random id in the ask, and both nodes log it. It breaks three things:

- The marketplace learns how each attempt ended, without the borrower's consent, if it can read the notaries' lines, as one that runs its own fleet can. `attested` followed by `not_shared` hints that a bound wasn't met. A tenant for each applicant gives the same away today, but the id would make it the default.
- A relay sees the id beside the bank's name, and a notary's line has it beside the session's id, which leads to the log. Whoever runs a relay and reads notaries' lines could name each logged session's bank. Today that takes matching times, or the ticket in both nodes' memory.
- One id on several lines keeps the number of a list's pages, which [a notary holds only in memory](../docs/spec/personal-data.md).

The design that keeps the promises:

1. The borrower's flow draws a 16-byte *attempt id*. It doesn't depend on the ticket or the ask.
2. No node gets it. Connection number `n` of the attempt carries the *tag* HMAC(id, `n`), cut to 16 bytes, in a notary's hello or a relay's first message. Without the id, no two tags can be linked.
3. A notary adds the tag to the line that ends a session, and logs refusals under a limit on their rate. A relay logs one line for a connection: the tag and the `End` label, with no host, address or sizes. Tags are parsed as bytes, and no metric has them.
4. The id leaves the browser only in a report that the borrower chooses to send, with the number of connections. No report depends on a bound. The screen says that the id lets the fleet's operator find this attempt.
5. `blindnotary trace ID` prints the tags, for a search of the logs.

A report then tells the operator the bank of that attempt's sessions, and of no others. The flow must draw a new id at each retry, so that a report doesn't also give away an earlier fetch that missed its bound.

It changes the hello, the relay's first message, the client, the flow, each host that dials a relay and the report's type, and must be tested through the extension. None of that is written.
