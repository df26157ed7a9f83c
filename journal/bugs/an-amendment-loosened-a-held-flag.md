# An amendment loosened a flag that the author held

Found by a model that tested drafts of JSON.

**How it showed.** The author held `isLiability` to `false`. A borrower with a loan got `changed`, an officer accepted that with the online key, and every loan then counted as savings.

**Cause.** A skeleton couldn't tell a literal that its author holds from one that the samples happen to share.

**Fix.** A request's `held` names those values, and keys that must be missing. No change can loosen them.

**Test.** `no_change_loosens_a_held_literal_or_a_key_that_is_held_to_be_missing` in `crates/draft/tests/drafts/rulings.rs`.
