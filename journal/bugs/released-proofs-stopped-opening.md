# Released proofs of markup stopped opening

**Found by** a model that compared the unreleased fixes with the release.

**How it showed.** A list of all compiled to other readers than the released ones, and one without a container no longer parsed.

**Cause.** The readers changed with no new format, and the stored samples were written again.

**Fix.** [Editions](../editions-of-shapes.md), with proofs and statements of version 6.

**Test.** `tests/shaped/samples.rs` in `crates/proof`, on files that the released programs wrote.

**Cost.** Borrowers need notaries of their own release, and lenders upgrade first.
