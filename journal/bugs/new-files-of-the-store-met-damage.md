# Three faults in the store's newest files

**Found by** a model that tested the fixes which added `overwritten/` and `active-keys`. None lost an entry, and no fix costs anything.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a bad sector in `overwritten/`, a replica set its folder aside several times a second | A rebuild leaves that folder and `unchecked/` in place | One that can't be listed moves to `lost/` | `only_a_folder_that_cannot_be_listed_goes_to_lost` |
| After a crash in writing a list, `log recover` always exited with 1 | The list's draft made the folder count as a source | Drafts don't count | `the_draft_of_a_list_that_a_crash_left_is_no_source_and_raises_no_alarm` |
| `log backup` blamed a replica for damage in its own newest sealed file | The backup opened by the second list of keys | A folder that nobody would mend needs that file to open | `a_run_that_fails_leaves_the_last_backup_and_the_next_keeps_its_segments` |
