# One damaged segment kept all later entries of an archive from being recovered

**Found by** a model that tested backups, restores and the monitor.

**How it showed.** `log recover` took nothing from an archive whose first segment had a flipped bit, though the live log had that segment.

**Cause.** It unpacked the whole history, and gave up at the first damage.

**Fix.** Unpacking stops at the damage, and every later object is read on its own.

**Test.** `a_lost_or_changed_object_costs_only_its_own_entries`.
