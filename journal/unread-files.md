# Files that may revoke something

**The problem.** A revocation list that is skipped passes a proof that it should refuse. Seven bugs were of this kind, in `--crl` and on
the lender's page. Each fix taught the code to recognise one more disguise: Base64 in a remark, hexadecimal, DER, UTF-16. Testers then
brought Base32, decimal and PKCS#7.

**Our wrong guess** was that a list can be recognised. A list that is spelled in words looks like prose, so no search can be complete.

**The decision** is to recognise what is harmless, and to refuse the rest.

| Where | Harmless | Anything else |
|---|---|---|
| `--crl` | PEM lists and certificates, and remarks that start with `#` | An error that names the line |
| The lender's page, when a file leaves its box | A proof, a template, and a trust file that was heeded | Holds back the verdict until the officer leaves it out |

That deleted 75 lines of searching. The cost is that `openssl crl -text` and bare remarks are no longer read, and that a damaged file on
the page takes one more press.

**A reload** also forgot every added file. We could have said so on the page, but a warning leaves the wrong verdict in place. The page
now keeps them in IndexedDB, and gives no verdict until they are back. `sessionStorage` would have been simpler, but its 5 MB are less
than some authorities' lists. Trust files are kept for one build of the page, since a daily file would otherwise pile up for ever.
