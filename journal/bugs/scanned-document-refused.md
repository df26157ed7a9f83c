# A scan of 80 KB was too large to search

**Found by** a model that tested the clients. [The search of documents](login-in-a-document.md) caused it.

**Cause.** That search skips pictures, and looked 1,024 bytes back for a stream's dictionary. A palette of 256 colours is longer, so the pixels were
unpacked as text, and passed the limit of 64 MiB.

**Fix.** It looks back twice as far as the longest palette. There is still a bound, so that a file can't make the search quadratic.

**Test.** `a_document_that_is_too_large_to_search_is_refused_unless_it_is_a_picture` in `crates/proof/src/tests/shaped/documents.rs`.
