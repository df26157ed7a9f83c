# A proof gave away the login inside a PDF's compressed stream

**Found by** a review, and shown by a model that tested known issues. The bank printed an address with the session's cookie
in a statement, and the lender inflated it from a valid proof. `template try` passed even the uncompressed file.

**Cause.** Only a document's raw bytes were searched, and a trial kept no document at all.

**Fix.** Whatever starts as a zlib stream is inflated and searched, three layers deep, and so is ASCII85. A PDF's strings
are joined first, since kerning cuts a printed word into pieces. A trial searches the same texts. We left out a PDF
parser: it wouldn't fit the browser's module, and it would trust a structure that readers repair in different ways.

**What is left.** Pictures, encrypted or LZW streams and a font's own codes can't be searched. The borrower's item of consent
now says so.

**Cost.** A file that unpacks to over 64 MiB, without its pictures, is refused.

**Test.** `the_login_is_found_however_a_document_has_packed_it` and
`a_document_that_is_too_large_to_search_is_refused_unless_it_is_a_picture` in
`crates/proof/src/tests/shaped/documents.rs`. The first showed that our first fix gave the trial an empty file.
