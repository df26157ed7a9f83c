# A page that the bank sent unasked is valid by its URL

**Found by** a model that tested the known issues.

**How it showed.** The borrower's proxy dropped the request. After 8 s the bank sent `200 OK` with "Nothing to show", and `verify --url` called that the answer to `GET /loans`.

**Cause.** Nothing in a response names its request. Under a template, the shape tells such a page from the real one. `--url` has no shape.

**Why no verifier can tell.** Take two banks. One answers `GET /loans` with a page and closes. The other sends the same page to a silent client and closes. TLS ties a server's records to the handshake and to their own order, and to nothing that the client sends after the handshake. So both sessions have the same bytes in both directions. Only the borrower is connected to the bank, so the notary sees the same too. Whatever refuses the second proof refuses the first.

| Idea | Why it fails |
|---|---|
| Take the marker's answer for a receipt | A server that closes after each response never gives one, so all its honest borrowers would be refused, and so would nearly every stored proof |
| Limit the time from the request to the commitment | The borrower can wait for the page first, and only then have the request sealed |
| Limit the time from the handshake | A bank may send its page at once, and an honest borrower on a slow link needs more than 8 s |
| Seal the request in one record with Finished | A record has only one type |

**What to do.** Read the page, which `--url` always discloses whole, or use a template.

**Test.** `the_report_on_a_page_that_was_sent_unasked_says_that_it_may_have_been`.
