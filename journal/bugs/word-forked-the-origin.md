# `log declare-gone` forked the tree under its origin

**Cause.** Only an epoch began a new origin, and the word keeps the epoch.

**Fix.** [Each `loss` entry begins one](../origins.md).

**Tests,** in `crates/log/tests/cluster/origins.rs`. The honest twins are the power cuts and the empty disk, which keep the origin.
