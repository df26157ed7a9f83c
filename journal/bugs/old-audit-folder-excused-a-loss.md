# An audit's folder from 0.6.0 excused a lost history

**Found by** the model that fixed [a wider case](audit-skipped-a-history-between-two-looks.md).

**How it showed.** 0.6.0 audited a log, which was then restored without some archived entries. The first audit by this release passed.

**Cause.** That folder has entries but no checkpoints, so the run counted as a first look, before which losses are no news.

**Fix.** The losses among those entries say which epoch the folder had reached. That is written down, and only an origin before it is excused. The order of declarations within an epoch isn't kept, so one of those may be reported once though it is old.

**Test.** `an_audits_folder_without_checkpoints_excuses_only_the_histories_before_its_entries`.
