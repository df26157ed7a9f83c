# An honest PDF was refused for the cookie `tz=-300`

**Found by** a model that tested [the search inside documents](login-in-a-document.md), which caused it. It was never released.

**Cause.** Each unpacked stream counted as a shown text, where any cookie that fills a hole refuses the proof. A stream is
full of kernings and coordinates, and prints the bank's name and the account's number.

**Fix.** In a stream, a cookie refuses only if it is declared a secret, is random, has a code or is the likeliest login. Any
other needs consent. The same goes for one under 8 bytes in the file's own bytes, which have coordinates too.

**Cost.** If a stream prints a login that reads as words, and a more random cookie goes with it, only consent guards it.

**Test.** `a_setting_in_a_cookie_refuses_no_document_and_a_login_does` in `crates/proof/src/tests/shaped/documents.rs`.
