# A proof showed a login that stood in two fonts, two streams, an archive or Base32

**Found by** a model that tested the search of PDFs with Chromium's and fpdf2's own output.

**How it showed.** Valid proofs held the live session cookie: in a page whose digits had another font, in one whose content was cut into two streams, and in an attached ZIP or gzip file. A page that repeated the login in Base32 was shown too.

**Cause.** Each font was tried alone on all strings, so no reading had the login in a row. A stream without `BT` wasn't read through any font. An archive was neither opened nor refused.

**Fix.** `claims/src/consent/objects.rs` finds the font behind each name, also in streams of objects, and the streams of each page. A page is then read through its changes of font. An attachment that is no text or PDF refuses the document, as an unknown encoding does. The search knows Base32 in three alphabets, at each offset.

**Cost.** A statement with a binary attachment needs `--show-credential document`.

**What remains.** Letters that are drawn out of order, or in a font with no table. If pages give one name to different fonts, only eight pairings are read.

**Tests.** `a_login_is_followed_through_a_pages_fonts_and_streams`, `a_document_with_an_attached_archive_is_refused_and_one_with_an_attached_text_is_searched` and `a_login_is_refused_when_it_is_encoded_twice_or_hashed`.
