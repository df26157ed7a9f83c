# A file's titles cost each row again

**Found by** a model that reviewed the design.

**How it showed.** A page under 1 MB took 2 GB.

**Cause.** Each row copied every title, before any limit applied.

**Fix.** A file may have 256 titles of 256 bytes, rows are read one at a time, and the names of all cells may have 12 times the page's bytes.

**Test.** `titles_cannot_make_a_page_cost_many_times_its_size`.
