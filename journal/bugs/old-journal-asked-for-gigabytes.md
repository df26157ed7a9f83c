# A damaged length in an old release's journal asked for up to 4 GB

**Found by** reading.

**How it showed.** The conversion of a folder of format 1 could abort on a small machine.

**Cause.** fjall allocates an item's length before it checks anything.

**Fix.** The conversion first walks the journal, and takes an item of over 16 MiB for damage.

**Cost.** The journal is read twice, once in a folder's life.

**Tests.** `a_damaged_length_in_an_old_folders_journal_is_found_before_gigabytes_are_allocated`.
