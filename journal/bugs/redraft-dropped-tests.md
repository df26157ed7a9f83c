# Drafting a template anew dropped its tests

**Found by** a model that tested the command. A template that needed three payments, all rows or a header lost that unasked, and borrowers whom it had refused became valid.

**Cause.** A draft deleted the old shape, and never compared the new one with it.

**Fix.** Lists keep `take`, `least`, `most`, `distinct` and `end`, and held headers stay. Any other constant or word that is gone stops the draft until the author frees `dropped`. In markup and CSV only words are compared, so a cell that was held to be empty is asked about like any other, and `--free rest` frees it.

**Tests.** `crates/draft/tests/drafts/redrafts.rs`.
