# An audit passed if it couldn't look for its findings

**Found by** a model that read the audit's code.

**How it showed.** By reading: a finding's file that couldn't be examined counted as absent.

**Fix.** Only a file that is known to be missing counts so.

**Test.** `a_folder_that_cannot_be_searched_may_hold_a_finding_and_a_missing_one_holds_none`.
