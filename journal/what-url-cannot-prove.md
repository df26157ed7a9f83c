# Two things that `--url` can't prove

A model that tested release 0.5.0 got `valid` under `--url` for a page that a server had sent to a silent client, and for JSON Lines whose second line a proxy had cut off. We looked once more for a fix, on paper, and built none.

| Case | Option | Why not |
|---|---|---|
| A page sent unasked | Require the answer to a second request, as a POST's marker has | Only `HTTP/1.` of that answer is disclosed, and a server that speaks unasked can send a 408 after its page. Servers that don't pipeline, and stored proofs of a GET, would be refused |
| | Compare the page's time with the request's | The notary never sees the connection, and the borrower can hold either back |
| Cut JSON Lines | Treat `application/json` as other types are, and require `--length-counts-bytes` from seven accents on | The cut page has [the very bytes of an honest one](bugs/json-lines-cut-after-the-first.md), so this refuses most JSON that isn't in English |
| | Refuse only a value that ends with a line break | One more accent cuts the line break off too |

Each case needs a bank that breaks HTTP, and leaves no trace in the session. So both are assumptions in the security guide, and every report under `--url` has a caution that says what was proved: that the server sent this page, in a session with this request.
