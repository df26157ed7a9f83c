# A segment with different damage on each copy was never mended

**Found by** a model that tested the log on real processes.

**How it showed.** Two replicas had one flipped bit each, 3 MB apart, and the third was empty. It never caught up.

**Cause.** A mend wanted the whole segment from one source.

**Fix.** A replica gives the leaves up to its damage. If no source has the whole segment, it is pieced together from every copy, and must then have the catalog's hash.

**Cost.** None. The same page damaged on every copy still needs a backup.

**Tests.** `a_segment_with_other_damage_on_each_copy_is_pieced_together`.
