# `template upgrade` dropped tests

**Found by** a model that tested drafts and verdicts. `equals` with an input or a number vanished, so a form of 2019 was
valid for 2026.

**Cause.** It read the old file's text, and took every `{{name}}` for a hole. Filters and held neighbours were only
printed as notes.

**Fix.** It matches on the parsed test. What can't carry over is written as `undecided`, and the draft stops there until
the author answers.

**Tests.** `crates/draft/tests/drafts/upgrades.rs`.
