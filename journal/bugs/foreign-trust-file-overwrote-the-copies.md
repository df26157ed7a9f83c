# Another fleet's trust.json overwrote the kept copies

**Found by** a model that tested the newest changes to the operator's tools.

**How it showed.** `revoke --publish` failed on another fleet's file, but had replaced the copies with it. The next run gave lenders a file without its rosters.

**Cause.** Nothing compared the file's root with the fleet's. The copies then failed to merge, and were taken for unreadable.

**Fix.** `read_trust`, from which every write of the file starts, refuses another root.

**Cost.** None.

**Test.** `another_fleets_trust_file_is_refused_and_overwrites_no_copy`.
