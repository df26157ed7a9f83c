# A PDF's title hid the login from the search

**Found by** a model that tested ordinary statements with the session's id in their footer. With the title "Skyline Savings", 14 of 50 gave a valid proof with the cookie.

**Cause.** `(S` passes for a zlib header. The decoder ran on into the real stream, and the search then leapt over that. Reading the code showed a twin: a plain stream was taken for the start of the next one's ASCII85. And a stream that couldn't be decoded was passed over in silence.

**Fix.** Each stream is decoded where it stands, by the filters that it names. The search passes over bytes only if their Adler-32 fits. An encrypted file, a damaged stream or an unknown filter refuses the proof. Strings are also read through each font's `ToUnicode` table, which is how browsers print to PDF.

**Why no parser.** We read `hayro-syntax` 0.10, and built neither it nor `lopdf`. A parser gives the objects that the file's table reaches, while a lender gets earlier revisions too. That one inflates without a bound. And the flow's module has 45 KB left under its limit. The price is that a statement with an empty password, which a parser could decrypt, is refused.

**Tests.** `no_bytes_that_look_like_a_stream_hide_the_next` and the two after it, in `crates/proof/src/tests/shaped/documents.rs`. A font without a table is still a known issue there.
