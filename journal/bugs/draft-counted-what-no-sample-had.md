# A drafted template counted sections, attributes and badges that no sample had

**Found by** the [generated banks](../generated-banks.md), which gave 16 false verdicts on 1,000 layouts, and by models that read the drafts. A closed account under a title of its own, a row with `data-void`, a badge in a free cell, a card in credit and a loan in a further element were all valid as funds. A memo in the name's own element was valid as the name.

**Cause.** The draft's check compared rows of the samples, so it could only object to what they had. Everything else was free. No shape could hold a legend, a styled title or a sibling in XML, or forbid an attribute.

**Fix.** A draft [holds what the samples agree on](../drafts-hold-the-unseen.md), and shapes gained `labels` and `"attributes": "listed"`. That entry has the costs.

**Tests.** `crates/draft/tests/drafts/unseen.rs`, the seeds in `crates/cli/tests/layouts.rs`, and `labels.rs` and `attributes.rs` in `crates/shape/tests/shapes/markup`.
