# A constant-time mask became a jump

**How it showed.** [A review](../reviews/branches-and-cuts.md) ran `.ci/timing`, which we hadn't run since before 41703ce5. A notary branched on each digit of its offset and on its shares of garbled inputs, and skipped a whole loop by each bit of a VOLE's offset. No release had this.

**The cause.** That commit built `Gf128::mask` by sign extension, to save an instruction. The optimiser saw through `select_unpredictable`, which is only a hint, and made a jump of it. The ordinary tests can't see that, and `.ci/run` doesn't include the timing check, which needs two release builds.

**What was done.** The mask now passes through `black_box`, so the optimiser never sees the condition. Both sites then left the check's report. The barrier [costs a notary next to nothing](../notary-time.md#after-the-masks-barrier). Builds for browsers and Arm are unchecked. The check also gained a session with SHA-384.

Six other places were new in the report, and we accepted them by reading their lines: three use opened values, two pass on a check's verdict, and one is the state of an iterator. That last was the least certain, and [has been rewritten](../constant-time.md#an-iterator-that-branched-on-the-stacks-leftovers).
