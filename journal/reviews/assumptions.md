# Review: what we assume of TLS, HTTP, JSON, HTML and browsers, and the lender's page

Model-reviewed, by a reader who wrote none of the code. I listed what the verifier, the page readers and the borrower's extension take for granted, and held each against a specification, its source, or a real program on loopback: Chromium 156, Firefox 153, HAProxy 2.6.12, Jetty 9.4.57, Node 20 and OpenSSL 3.0. [review-fleet.md](fleet.md) has openraft and fjall.

Each fault's test failed before its fix, except where the text says otherwise. For the faults of TLS and HTTP, the server's behaviour and the verifier's acceptance were seen apart: I made no whole proof through those servers.

## Assumptions that were false

| Assumption | Source | What happens | Now |
|---|---|---|---|
| A hello asks for HTTP/1.1 | The ALPACA attack's site; `openssl s_server -alpn ftp` | The verifier checked ALPN only if it was there. The server refused `http/1.1`, and accepted a hello without it. A file server that shares the certificate sends whatever was uploaded, and ALPN is its defence | ALPN is required. 0.1.0 sent it too |
| `bank:443` and `bank.` are `bank` | RFC 9110 §4.2.3 says so of the port; HAProxy with `hdr(host) -i` | Both reached the default backend, and `--url` accepted both. A test required that of the first | Host has one spelling, as in templates |
| close_notify marks a whole body | RFC 9112 §9.8 and RFC 9846 §6.1 promise only that no more data follows | When the client shut its own side, Node, told not to chunk, and HAProxy before it with `abortonclose`, stopped in mid-page and sent it. Jetty did so on an error, and by default delimits a streamed answer to `Connection: close` by the close. A list of loans could lose its last rows | Such HTML is read to its end only after `</html>`. JSON must close anyway |
| Without scripts, later markup doesn't change a closed element | The WICG's explainer on patching; Chromium | `<?start name=b>0.00<?end>` and a later `<template for=b>` show -500, where we read 0.00. Not in XHTML | Nothing is read past `<?start` or `<?marker` |
| A navigation without an initiator is the borrower's | Firefox's `ChannelWrapper::GetOriginURI` | Firefox names none for a sandboxed document. Another site in the bank's tab chose a hole's value, and the extension fetched that address | `Sec-Fetch-Site: cross-site` must agree with the initiator |
| The initiator chose the address | Chromium's description of `initiator`; Fetch Metadata | It survives redirects, so in both browsers another site's 302 did the same | The same |
| A server hands out a login only by Set-Cookie | The documents of redux-auth on devise_token_auth, which sends the next token in `access-token` | `--reveal response` showed it | A response's header with such a name is a credential |
| A login in a path has a name and `=` | Books on ASP.NET's cookieless sessions | `/(S(…))/` was in the proof | It is a credential |
| A bound has one reading | The lender's page | `>= 5.000` was 5, and much of the world means 5000 | Refused, also in a template |
| The lender's clock is right | By reading | With a clock that is behind, or seconds given for milliseconds, no proof is too old. Its test was written with the fix | A proof dated over a day ahead is refused |

For the cut page I rejected refusing every close-delimited body, which would lose such servers, and requiring only that the field's element is closed, which leaves `all`, absence and `:last-child` wrong.

## Assumptions that held

| Assumption | Source |
|---|---|
| A renegotiation can't pass for a first handshake, since its `renegotiation_info` isn't empty | RFC 5746 §3.7 |
| No authentication after a TLS 1.3 handshake, and no pre-shared key, unless the hello offers it | RFC 9846, which revises 8446 |
| A TLS 1.3 server may send before the client's Finished; a record's type is its last byte but zeros; a ticket is useless without the resumption secret | RFC 9846 |
| Key usage isn't checked, as the specification says | rustls-webpki's `verify_cert.rs` |
| Transfer-Encoding overrides a length, and is a fault in HTTP/1.0; bytes after a response are no second one; a request has one Host | RFC 9112 §3.2, §6.1, §6.3 |
| A hidden header value needs only to lack CR and LF: a NUL is refused or becomes a space | RFC 9110 §5.5 |
| JSONPath is RFC 9535's | Its compliance suite, 703 cases: 135 answers right, 246 invalid selectors refused, 321 outside our subset, none wrong. Only `$` with a space after it is wrongly accepted |
| The JSON walk finds a parser's value | JSONTestSuite, as one member before another. All 95 valid texts are read. Of 188 invalid ones, 93 can be stepped over, and never changed the next member. Five that close too much give the value before the fault: four of them only in a body that is shown whole |
| The tree and an element's text are a browser's | html5lib's 1,791 tree cases that name no address, against Chromium: 5,342 elements read, 1,001 refused, none wrong |
| `sender.origin` is the browser's word, and frame 0 is the top | MDN on `MessageSender`, and the existing tests |

The suites were run once, and aren't in the repository. We are stricter than RFC 9846 in one harmless way: an encrypted record's version must be 3.3, where it says to ignore that.

## The lender's page, as a dishonest borrower

In Chromium, with proofs from a local fleet and Harbor. The tests are in `web/test/lender.test.ts`, and run in Firefox too. I got no "Met" for a proof that didn't meet what was asked. But false things stood under it:

| Seen | Now |
|---|---|
| Asked only for a bound, it showed all that the borrower chose under "harbor.test sent what is shown below": Bob's own header, `2,000,000.00` | Only what was asked for |
| A shown hole, which the borrower picks, looked like a field: `Income 250000`. By reading | It says "From the request, not from the bank" |
| An inspection showed the labels of the borrower's template, such as "Checking balance" on savings, without a selector. By reading | The selectors take their place |
| A template named `part-1.proof` became the lender's if it landed on that box, on a page that says to drop a proof anywhere | A file that is named like a proof is one |
| A drop without a file, as a link from web mail is, checked the last proof again and said "Met" | It asks for the proof |
| A session of 0.1.0 had no caution, as the command has | It has |
| `loan-1` with U+3164 after it looked like the officer's reference, in the refusal. The command's escapes lacked such characters too; both tests were written with the fix | They show as codes |
| A list of more than eight lines hid its rest behind a scroll bar, also in print. By reading, and without a test | No limit |

These held: another loan's, fleet's, page's or template's proof; an old one; a 401; a trust file dropped with a proof, or named to imitate the verdict; a folder; two proofs at once; a slow proof followed at once by another; markup, a false verdict, bidi controls and stacked accents in a reference.

## False answers that remain

- A file server that shares the certificate and ignores ALPN can still serve a forged page. Requiring the server's answer would lose every bank that gives none.
- `--url` leaves Accept, Accept-Language, Cache-Control and Content-Type to the borrower. They may choose an API's version and so its unit, a stale copy from a cache (RFC 9111 §5.2.1.2), or a parser that ignores the body. Templates fix all four. By reading.
- `body` and `--body-out` give a close-delimited body as it came. A proxy that frames a cut response anew hides the cut from everyone.
- A navigation that the extension or the borrower began has `Sec-Fetch-Site: none` through all its redirects, so a site on that chain can still choose a value.
- Browsers may add more markup that changes what came before. Only a reading of their changes finds it: our generated pages can't.

## Not reached

RFC 5246, 5288, 7627 and 8422 themselves; the HTML standard's text, for which Chromium stood in; Firefox's parser; authorities that Mozilla distrusts only from a date; a real file server or cache. Of the extension: containers, first-party isolation, prerendering, access that the borrower grants in the browser's settings, a window that closes under a double click on "Share", and the author's extension.
