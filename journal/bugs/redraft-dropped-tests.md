# Drafting a template anew dropped its tests

**Found by** a model that tested the command. A template that needed three payments, all rows or a header lost that unasked, and borrowers whom it had refused became valid.

**Cause.** A draft deleted the old shape, and never compared the new one with it.

**Fix.** Lists keep `take`, `least`, `most`, `distinct` and `end`, and held headers stay. Any other constant or word that is gone stops the draft until the author frees `dropped`. In markup and CSV, the words and the number of empty cells are compared, and not their places.

**Tests.** `crates/draft/tests/drafts/redrafts.rs`.
