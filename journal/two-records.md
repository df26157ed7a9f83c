# A request in two records

## The problem

A bank with 18 KB of needed cookies couldn't be proved, since a request was one TLS record. And a POST behind HAProxy in TCP mode [waited 60 s](marker-in-any-records.md), because the proxy put the page's end and the marker's answer in one record. The only cure that we knew was a second record.

## The joint computation

A plan has one stream of keystream for each record, and the notary tags both in the flight that carried one tag. So there is no new round trip, and a plan for one record is unchanged but for a byte in its offer. In TLS 1.3 the notary tells one IV, and each party derives the second nonce. Had it told both, it could have made them equal and read the sum of two plaintexts.

## The borrower can withhold the second record

One record arrived whole or not at all. With two, a borrower can send the first and half-close. It also chooses where the cut falls, by padding a hidden value. RFC 9112 has the server drop such a request. We sent cut requests over plain HTTP and half-closed:

| Server | A head without its end | A body of 3 bytes out of 15 |
|---|---|---|
| nginx 1.22, HAProxy 2.6 in HTTP mode, Apache 2.4, Node 20 | Nothing, or 400 | Nothing, or 400 |
| Caddy 2.6 as a proxy | 400 | An empty 200 |
| gunicorn | Nothing | **200, and the application got the 3 bytes** |
| Java 17's `HttpServer` | **200** | Nothing |
| Python 3.11's `http.server` | **200** | Not tried: it has no POST |

| Rule for the lender | Verdict |
|---|---|
| Trust the RFC | A borrower could drop `&type=credit` from a query |
| The first record holds no end of a head | Built first, in the commit "Send a request in two records". We had guessed that only toy servers take a head without its end. Java's does, and it is one of the stock servers that we support. This rule also kept bodies under 16 KiB |
| The template's author opts in, after a trial | Not built. Proofs without a template would have no rule |
| The server answered the marker | Built second, and landed. The marker lies in the second record, so its answer is the server's word that it read everything before. We dropped the first rule for it, to allow long bodies. That was wrong: [a review](reviews/two-records-and-short-towers.md) *delayed* the second record, and an application that reads once answered `a=1` for `a=1&type=credit`. The marker was answered afterwards |
| That, with the cut only at 16,384 bytes | Not built. A padded cookie moves the cut into the body |
| **Both: a cut inside the first head, and the marker's answer** | Chosen. The first rule stops a delay, and the second a half-close |

So a long request needs a server that answers two requests on one connection, and a body under 16 KiB. One whose head is shorter than a record also pays for keystream that it doesn't use, since a plan's first record is always full.

## Holding the marker back

| The second record | Verdict |
|---|---|
| The whole marker | Its length would tell the notary the length of the bank's name |
| **The marker's last blank line** | Chosen. It is always two bytes, and takes one block of keystream and one mask |
| A second marker, sent only if the first one's answer wasn't recognised | Not built. It would cost other banks nothing, but every reader would have to take two markers |

The line leaves after a silence, so nothing of the page can be waiting in the proxy. Waiting the usual 250 ms both before and after would slow every POST at a bank that stays open. The risk of a false end has always been one pause beside one record of the answer's length, so the 250 ms are split: three quarters before the line, and one quarter after an answer that is all that came. That leaves one more round trip.

A POST with a page of 64 KB, behind HAProxy 2.6 in TCP mode, at an origin that stays open and writes its answers at once. The command's whole run on loopback, on a machine with a load of 150 to 200 on 32 cores. Three runs in each version of TLS.

| | Before (e1962b7b, release build) | After (test build) |
|---|--:|--:|
| Wait | 61.3 to 61.5 s | 1.5 to 1.7 s |
| Download, TLS 1.3 | 9,650,751 | 9,677,415 |

It also mends a loss. A page that paused just after a record as long as the marker's answer used to get the half-close. Now that record can't be the answer, since the marker hasn't ended.

**What still waits.** If a page pauses in its middle, the line leaves during the pause, and the proxy can join the rest of the page to the answer as before. A request of over 16 KiB has no record to spare. Both still take 60 s at such a bank.

## What long requests cost

Cold, for a GET with a page of 64 KB, in MB down and up:

| Cookie | TLS 1.2, AES-128 | TLS 1.3, AES-128 | TLS 1.3, AES-256 |
|---|--:|--:|--:|
| 1.9 KB | 6.3, 0.26 | 11.4, 0.33 | 26.5, 0.64 |
| 16 KB | 13.9, 0.90 | 19.0, 1.0 | 38.0, 1.7 |
| 32.5 KB | 27.0, 2.7 | 28.5, 1.8 | 55.4, 3.8 |

The plan follows the measured path, which is why TLS 1.2's last row has more than its share. The longest session no longer fits the least `memory_mib`. A notary now refuses a session that can never fit at once, since it would otherwise reserve memory from those that can.
