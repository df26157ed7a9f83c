# A revocation list that was pasted into a description was skipped

Both gaps below have since been closed: a file of revocation lists may hold only PEM items and remarks.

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

**Cost.** None.

**What stays open.** A list in some further encoding, in short pieces, still passes for part of a description. It can pass for a remark too: Base32 in groups of four
does, since most groups read as words. No tool that we know writes a list so, and whoever can write the file could as well leave the list out.

We tried the opposite rule, in a prototype: strike from a description all that its item explains (dates, and each word or hexadecimal string that is among the item's
bytes), and judge the rest by its amount, like a remark. That catches a list in decimal. But OpenSSL's own words, object identifiers and escaped names are left over:

| Text | Bytes that count as encoded |
|---|--:|
| The descriptions of Mozilla's 142 roots | 54 to 160 |
| Those of 20 certificates from other libraries' tests | 19 to 182 |
| The smallest list, in decimal | 169 |
| The same in Base32, in groups of two, four or eight | 32, 51, 84 |

No limit parts the honest rows from the lists, so we left it out. A table of OpenSSL's words would lower the first two rows, but would refuse what another version prints.
And no rule can be complete while remarks are allowed: any list can be spelled in words, and a reader can't know the code. To allow nothing but PEM would refuse
`openssl crl -text` and every bundle with comments, which release 0.3.0 reads.
`known_issue_a_list_in_decimal_passes_for_part_of_a_description` and `known_issue_a_list_that_is_spelled_in_words_passes_for_a_remark` show both gaps.

**Tests.** `a_list_that_is_pasted_inside_a_description_is_an_error` pastes at every place,
`a_list_without_its_usual_beginning_is_an_error_inside_a_description_too`, and `a_description_may_be_followed_by_a_remark`.
