# Who the server is, and how old its page is

## The problem

A review of 0.2.0 made five valid proofs that misled, none of which broke the joint computation:

- A file server with the bank's certificate returned an uploaded "page". We required that the hello asks for HTTP/1.1, and not that the server agrees.
- Our TLS 1.2 hello asked for a ticket that we never use. Against a server whose ticket key was all zeros, the borrower read the master secret off its own link and rewrote the balance.
- A page with `Age: 2592000` passed a limit of 24 hours.
- Behind Apache's mod_cache, the same 6,000 showed in checking (`Age: 91`) and in savings.
- With two notaries, one dishonest, a hidden link of 36 bytes fell to one collision of fingerprints. We had stated 2^(64+4L) AES calls for L bytes. It was 2⁶⁴, because that notary picks its records' nonces after it has the two keys, and so pays 2⁸ for each byte.

## New rules go by the statement's version

Stored proofs must open, so the old rules stay for them, and something has to say which rules apply. The proof's format looks natural, but the borrower writes that, and a cheater would write the old one. The statement's version is under the notary's signature. So version 3 has the same fields as version 2, and only a stricter meaning. For the link, one statement of version 3 is enough, or a dishonest notary would choose the old rule for everyone.

## The link

| Option | Why, or why not |
|---|---|
| A fingerprint of 256 bits | Two more AES blocks in every session's joint computation, for a case that few templates have. It does nothing for stored proofs |
| Compare every pair of sessions | Up to 496 comparisons of each hidden value, among them tokens of several KB |
| **Compare with each fetch of the first request** | At most four times as many comparisons, and the very same proof when there is one fetch |

We ran the review's attack, with its fingerprint cut to 32 bits, against the fix. The forger's prover now stops at "two hidden values that must be proved equal are different". That needs a switch in the verifier, so it isn't a test. The test checks that a proof of the old comparisons fails.

The attack needs two relations, which an honest proof has only if it reads about a megabyte of hidden text. So an old proof with one relation is as strong as a new one, and only the rest are refused.

## Age and Date

`Age` is a duration, so it needs no clock and counts in full. `Date` is the hard part: an honest bank's clock can be wrong.

The obvious design, which we didn't build, subtracts each page's `Date` from the notary's time, less some room, and counts the rest against both limits. For the 60 s between pages that refuses every proof from a bank whose clock is an hour off, with no way for the lender to allow it. More room would let an hour-old page through. Comparing the pages' dates with each other avoids both: an error that they share cancels out, and two pages that were cached at the same moment are a true snapshot. The five minutes that remain are a judgement, not a measurement. **So a cache that sends no `Age` can still hide up to six minutes between two pages, and one that also rewrites `Date` can hide anything.**

Hiding either header is a refusal of the policy and not of the format, so an auditor can still open such a proof. Both earlier releases always showed them.

## Revocation lists

rustls-webpki reads only the first list of each issuer, so an old list given before a new one would hide a revocation. We validate once for each list. It also offers to pass a certificate that no list covers, which would make a wrong file look like a clean bill, so the leaf must be covered.

## What stays open

Dropping the ticket extension doesn't keep the master secret off the wire everywhere. The review showed that OpenSSL with a session cache sends a ticket to a second connection that knows only the public session id. Only TLS 1.3 closes that. The fixed part of its set-up is 14 MB in place of 4.3 MB, so it is the lender's choice and not the default.
