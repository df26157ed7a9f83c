# One empty folder failed `replica --compare`

**Found by** a model that tested the newest changes to the operator's tools.

**How it showed.** The guide has the operator name what is left of every data folder. If one was empty, the command chose no copy.

**Cause.** Only damage was reported for each copy, and any other error ended the command.

**Fix.** A folder without a log is listed with the damaged ones. A name that doesn't exist still fails the command.

**Cost.** None. The command still opens each copy for writing, and so fails on a read-only one.

**Test.** `a_folder_that_knows_of_its_rollback_says_so_and_loses_to_the_backup`, and `known_issue_comparing_writes_into_the_copies`.
