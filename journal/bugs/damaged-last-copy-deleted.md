# A damaged folder was deleted, though it held the last copy of an entry

**Found by** [a review](../reviews/reviewers-fixes-0.5.0.md) that listed every place where the log deletes a file, and then on real processes.

**How it showed.** All three folders went back to before a proof, and the log went on. One seat then got its later folder again, with one byte changed in `confirmed`.
It moved that to `damaged/`, rebuilt, and deleted it at its next scrub. No gauge of lost entries rose, and every entry in it had been readable.

**Cause.** `damaged/` was kept only after a restore, or after the word that its seat was gone. An outage in which every holder goes back has neither.

**Fix.** It is deleted only if its last outage is the log's, and the log has the tree in its file `seen`. So a power cut during a rebuild now leaves it to the operator, under the alert `ReplicaIsDamaged`.
Comparing its entries with the log's would be exact, but a damaged folder may not open.
That was not enough: [the next review](../reviews/what-the-log-deletes.md) added its snapshot and the term of its last batch.

**Two more of the kind,** found by reading:

- A third damage overwrote `damaged/again/`, and that went with `damaged/` whatever it held. Each layer now stays, and is judged by itself. A disk that fails in every rebuild can therefore fill up.
- A crash just after a new folder's label was written left `replica.toml.new`, which says that the folder holds nothing. If the label was lost at any later time, the next start emptied the folder. Each start now removes that file.

**Tests.** `a_damaged_folder_is_deleted_only_if_…`, `damaged_contents_that_missed_an_outage_…` and `a_draft_that_a_crash_left_…`, in `crates/log/src/store/tests`.
