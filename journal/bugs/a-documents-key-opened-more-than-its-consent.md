# A document's key opened more than its consent

**Found by** a model that reviewed the proofs of documents.

**How it showed.** A disclosed key opens reason phrases, and the type and age of the marker's answer. No item had them, and a long header's item was cut short. While writing the canaries we saw the same of a gzip header's name and comment. Nor did an item have the text before a renewed token.

**Cause.** Only the headers outside a list of usual ones became items.

**Fix.** Every opened line that the proof doesn't state anyway is in an item, whole. So are the gzip label and the token's text.

**Cost.** A proof by its key has one more item.

**What remains.** Brotli's blocks of metadata are searched for the login, but are in no item. We know of no server that writes any.

**Tests.** `crates/proof/src/tests/shaped/canaries.rs` marks each name, value and header, opens the proof as a lender can, and looks for each mark in the items. The token's item has a test in `crates/cli/tests/prove/flow/posts.rs`.
