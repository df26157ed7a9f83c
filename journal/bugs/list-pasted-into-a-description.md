# A revocation list that was pasted into a description was skipped

**Found by** a model that tested the fix in [list-in-another-form-skipped](list-in-another-form-skipped.md).

**How it showed.** A list's bare Base64, pasted into what `openssl crl -text` prints for another, wasn't read and was no error. And the
output of `openssl x509 -text -fingerprint -subject` was refused.

**Cause.** Everything from a description's heading to the next item was passed over unread, provided that it ended with that item's
signature. OpenSSL prints a certificate's fingerprint and names after the signature.

**Fix.** A description ends with the signature, and what follows is a remark like any other. A description in which a list begins, in
Base64 or hexadecimal, is an error. A list's first 15 bytes have a fixed shape, which a key or a signature has by chance at about one
place in 2^46.

A model that tested this fix pasted a list as `0x30, ...`, as the Base64 of its PEM, and without its first line, and found root certificates
whose long names were refused as remarks. So a description may also have no run of 60 Base64 letters that the item lacks, and the lines
`subject=` and `issuer=` belong to it. All of Mozilla's roots then passed with their fingerprints, names, dates and serial numbers.

**Rejected.** Counting encoded text, as in a remark, fails because a description is full of keys and serial numbers.

**Cost.** None. As before, this guards against accidents, and not against whoever writes the file: a list in some further encoding, in short pieces,
still passes for part of a description.

**Tests.** `a_list_that_is_pasted_inside_a_description_is_an_error` pastes at every place,
`a_list_without_its_usual_beginning_is_an_error_inside_a_description_too`, and `a_description_may_be_followed_by_a_remark`.
