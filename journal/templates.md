# Templates, and tying pages to one person

A link by a credential now needs the author's word, and a cookie's alphabet is narrower: see [drafts-and-logins.md](drafts-and-logins.md).

## The problem

A genuine proof decided no loan. Nothing tied one page's name to another's balance, and the borrower chose the cookies, headers and body. The aim was one file that both sides run, with every value of the borrower's hidden and yet unable to change what is asked.

## Which crate knows which

The first sketch had the template crate on top of the proof crate, with proofs that knew nothing of templates: a claim would list holes, alphabets and equalities, and the template would be compared with that list afterwards. That is two descriptions of one thing, and every attack is a difference between them. Now the proof holds its template and is read by it, and the lender compares one hash. `--inspect` can read a template's proof without having the template, and a lender links one crate. The price is that a borrower's JSON reaches the template parser before the hash is compared; it is limited to 64 KiB, comes after the attestations, and is fuzzed.

For the same reason one function, `lay_out`, goes through a request, and both the writer and the matcher are driven by it.

## Holes

The request's parser needs the path shown, and asks "is this hidden byte one of these few?". A hole needs the opposite: one of 64 bytes. Teaching the parser about holes would have put template rules into every proof's path. The verifier instead matches the template byte for byte, proves each hole within its alphabet, and runs the ordinary parser on a copy with `x` in the holes. That is sound exactly because no alphabet holds a delimiter of its place, which `template check` enforces.

`%` is in no default alphabet but those of cookies and headers. A server splits a query before it decodes, so `%26` stays in its value there, but gateways paste decoded values into a second URL. A template can allow it in a query or a form, and never in a path. Cookies keep it because signed session cookies commonly start with `s%3A`.

## Equality across sessions

| Option | Verdict |
|---|---|
| Publish a salted hash of the value, and prove it in each session | Needs a hash inside the proof, which knows only AES |
| Encrypt the value under a third key, and prove that in each session's own proof | Only AES, but a key that the prover picks needs two fingerprint blocks to bind, and each session pays the proof's fixed cost of about 300 KB |
| One relation over all sessions' keys, with equality of bytes | Chosen. Equality is linear and so free, the fixed cost is paid once, and there is one challenge by construction |

Two things were wrong in the first design, and were found by asking what equal *bytes* fail to mean:

- `"customer": null` in both pages is equal, and links any two people. A JSON value without quotes must now be digits.
- `A\u0042` and `AB` are one text, and two different texts can be one run of bytes if one page is HTML. A linked field's alphabet has no `\` and no `&`.

## The minute

The plan was that commitments be at most 60 s apart. But the borrower chooses when to commit: fetch the first account, hold the commitment for minutes, move the money, fetch the second, and commit both. The session id's time is no help either, since a prepared session is minted before the login. So the statement gained two times from the notary, of the request's tag and of the commitment, and each commitment is measured from every other request. An honest borrower fails only if the bank itself takes about a minute.

## The hash

Hashing the file's bytes would make a template that was saved with CR LF, or passed through a JSON library, another template. Hashing the parsed structure would tie the format to our types. It is the hash of sorted, compact JSON. The order of headers is thus not bound, which is harmless since no name comes twice. Fractions must be strings, so that no library's rounding of numbers matters.

## Not solved

A link is as good as the field that the author picks: one that the server copies from the request ties nothing, and no check of ours can know. Within the minute, an instant transfer between two accounts still counts twice. Where that matters, both balances should come from one page.

## What it costs

`RAYON_NUM_THREADS=1 cargo run -p blindnotary-proof --example template_costs` proves the guide's template: two requests with a 450-byte token, a link, a filter and a bound. These are medians of five from the test profile, on a machine with about twice as much work as cores, so they are upper bounds. The goal was 250 ms to verify.

| Accounts | Each page | Proof | Making | Verifying |
|--:|--:|--:|--:|--:|
| 4 | 1 KB | 300 KB | 69 ms | 34 ms |
| 4 | 31 KB | 542 KB | 274 ms | 73 ms |
| 100 | 38 KB | 577 KB | 294 ms | 76 ms |
| 4 | 1 MB | 2.3 MB | 102 ms | 25 ms |

Two small pages take 300 KB, little more than one page's 277, because they share the fixed cost. The largest pages are the quickest: beyond 256 KiB after the last field, the rest isn't searched for a repeated key.
