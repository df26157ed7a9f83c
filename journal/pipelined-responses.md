# Reading several responses from one session

## The problem

A session costs about 4.2 MB before its first byte of request, and a loan usually needs two requests. Putting both in one record, as HTTP/1.1 pipelining, changes nothing in the joint computation. The same holds for a harmless request behind a POST, whose answer tells the borrower that the page has ended. All the risk is the lender's: nothing in a response names its request, so a borrower who can move one boundary gets to write a page.

## Where a response starts

| Option | Verdict |
|---|---|
| Search for the next status line | Not built. A memo can hold one |
| Let the proof state the offsets | Not built. They would have to be checked against the framing, which gives them anyway |
| Walk the proved framing, and count the responses | Built first, and **broken**: see below |
| The same, and each response must start a TLS record | Not built. TLS doesn't promise it, so a server that writes two responses together would be refused. And a borrower who controls lengths can put a memo at a record's edge |
| The same, and no body may hold `HTTP/1.` | Not built. It needs AES for every hidden block, and the borrower can cut the stream before the real second response |
| The same, and a followed page with a Content-Length shows its own end | **Kept.** It discloses 7 bytes of HTML, and at most one of JSON |

The design took "proved framing" to be enough. It isn't when the framing is wrong. An application that counts characters for its Content-Length sends a byte too many for each `é`, and in HTML nobody notices, since browsers lose only the closing tags. The borrower puts accents in one memo and a whole response in another. With the rule switched off, the verifier accepted that forged balance (`a_page_that_is_longer_than_it_declares_cannot_spell_the_next`). Counting doesn't help: the borrower commits before the real second response, or lets the forged one swallow it.

I first thought that JSON needed a rule as strong. It doesn't: a string has no line break, so the memo can only lend a status line to the real response. The JSON reader refuses the cut page anyway, and the rule against a quote in the status line covers a page whose fields are all in its head.

The price is that an HTML fragment or a text file with a Content-Length must be last, or have its own session.

## Where a request starts

Holes have no line break, and lengths are disclosed. What is left is a server that doesn't read a body, and takes it for the next request. Letting only the last request have a body would have shut out GraphQL, where every request has one. So a body may be followed if its method expects one and its holes have no space, which is true of every default alphabet in a body.

## The marker

The design asked for exactly one answer to it, always. But a server may answer any request with `Connection: close` and hang up, and the POST can't be sent again. So a lone page that announces the close stands without that answer. A group has no such exception: with a page missing, the marker's answer could take its place.

A page that is longer than it declares is tolerated without a marker and refused with one. Finding the answer behind the surplus would be a search.

## The formats

A proof without shared sessions keeps the claim's variant 1, and one with them has variant 2, so the layout of stored proofs needed no second reader. The marker has no flag, since it is disclosed in the record. The verifier reads fetches in the template's order, not the sessions'. That keeps the order of the relations in stored proofs, and the argument for a link across several notaries.

## What other parsers and servers showed

- **hyper:** 2,000 generated streams read alike, and 2,000 damaged ones never read differently.
- **httparse, and lying about hidden bytes:** 1,227,996 fuzzed inputs in four minutes, with no difference.
- **Node, Apache, HAProxy and Caddy:** 256 random pipelines each, of up to 8 requests, were all framed as hyper frames them, and in order.
- **nginx 1.22** takes an origin's 103 for the final response, and passes on what follows as it is, with the origin's `Connection: close`. We refused 79 of 256 pipelines as having announced the close, and read the other 177. Hyper stops there too.
- **Caddy 2.6.2 ends a chunked page that it gave up as if it were whole.** I took this for a fault of pipelining, since it cut 80 of 2,400 pipelined POSTs and none of 2,400 single ones, nor any GET. It is keep-alive that does it. These are cuts in 1,200 POSTs, on a very busy machine:

| The POST | Origin leaves the body unread | Origin reads it |
|---|--:|--:|
| `Connection: close` | 0 | 0 |
| Keep-alive, alone, as a browser sends it | 13 | 2 |
| Keep-alive, with the marker | 17 | 6 |
| `Connection: close`, and the client half-closes after the first bytes | 1,120 | 1,148 |

So a cheater gains nothing new, because it could always half-close. An honest borrower has a reason to send the marker only to a server that stays open, which Caddy doesn't.

## What stays open

A server that answers out of order can't be noticed. Refusing to share a session between requests with a selector in common would catch the likeliest swap, of two accounts' balances. It would also shut out the templates that gain most, and prove nothing about other pages, so it isn't built. It is an assumption in [the argument](../docs/spec/argument.md#what-doesnt-go-through).
