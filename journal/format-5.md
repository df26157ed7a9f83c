# Joining shapes to templates and proofs

## The problem

The [table scan](table-scan.md) and [shapes](shapes.md) could prove things of hidden text, and nothing reached them. A proof also needs requests, HTTP's framing, several pages, several notaries, a verdict and a file. None of that was to use a selector or an edition, since those are to be frozen.

## Costs

`cargo run --profile quick -p blindnotary-proof --example shape_costs` proves 16 distinct salaries by date, word and sum, with a request of 2,049 bytes. These are medians of five, on one core of a busy machine. Compiling the template took 24 ms more on each side. The borrower does that while its session is set up.

| Page | Proof | Making | Verifying |
|--:|--:|--:|--:|
| 5 KB | 419 KB | 79 ms | 20 ms |
| 33 KB | 619 KB | 119 ms | 31 ms |
| 201 KB | 1,090 KB | 292 ms | 44 ms |

The limits for the middle row were 650 KB and 200 ms. The aim of 450 KB is missed.

## The head

| Option | Verdict |
|---|---|
| Walk it as format 4 does | Shows every header's name |
| Disclose the lines for framing and age where they stand | Their offsets show the lengths of the headers between them |
| **Hide all of it, and have the reader copy those lines out** | Shows only the head's length |

The framing is then a function of stated numbers and of chunks' size lines. Prover and verifier run the same walk. The verifier has zeros for hidden bytes, and requires that exactly what the walk didn't read is hidden. That replaces the tape, and leaves each proof one encoding.

We first accepted any last chunk as a page's end. But a server sends one for an application that has crashed, and a CSV doesn't show its own end. Such a page now needs a length, or its author's `fragment`.

Format 4 also searches caches' reports, such as `X-Cache`, for lists of words. Format 5 doesn't. It misses a cache that keeps a page against its `Cache-Control`, sends no `Age` and says so only there, unless the author holds that header.

## Later pages

Each page is a request of its own, with its number written in. So matching, the rules for sending, and sharing needed no notion of a page.

A session's responses can't be read until it has ended, so the borrower must choose its requests blind.

| Option | Sessions for 1 page; for 6 | Verdict |
|---|---|---|
| All pages in one session | 1; 1 | Everybody pays for six requests, and one 404 spoils the session |
| One page after another | 1; 6 | Slow, and all must lie within a minute |
| Look ahead from the first page | 1; 1 | The bank gets every borrower's first page twice, and a prepared session can't know its size |
| **Attest the first page, and then look ahead** | 1; 2 | A borrower who falls short spends no second session |

Pages by cursor go one after another, since a cursor may be good for one use. Attesting only the pages with picked rows would save more, and would show the lender where those rows are.

## Several notaries

A relation has one reading, and merging two copies of a list would count each row twice. So each copy of the pages is proved by itself. Our first thought was to keep format 4's rule, that each request needs different notaries. One dishonest notary could then take a different page of each copy, and forge the link in both. Now no notary may serve two copies. The client gives a copy a second notary only once every copy has one.

## The verdict `changed`

It is a refusal, and not a third kind of success. Programs that take any returned value for `valid` exist, and a new key may be `"side": "DEBIT"`.

## Found on the way

The reader of heads refused `103 Early Hints`, which its interpreter accepted. The first test through whole responses found that.
