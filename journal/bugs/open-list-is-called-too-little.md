# A borrower whose list went on was told that they fall short

**Found by** porting a flow's test from version 2 of templates to version 3.

**How it showed.** A page had `"more": true` where the template's flag wants `false`. The screen said that the account doesn't meet the condition. A wrong count or a left-over cursor was called a change of the bank's site.

**Cause.** On a single page a flag is a plain constant, and any constant that differs counted as a failed test. The flow looked for the other ends in a report that the prover never makes for them, and its test supplied that report itself.

**Fix.** Both have the reason `next_page`. A flag in markup still reads as a changed page.

**Test.** `a_list_that_goes_on_isnt_called_too_little_money` in `crates/cli/tests/prove/flow`.
