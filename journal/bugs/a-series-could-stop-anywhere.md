# A series of statements could stop anywhere

**Found by** a model that reviewed tables, and one that tested the screens.

**How it showed.** Two statements of twelve were valid, and one 500 from the bank ended a series.

**Cause.** Nothing proved the end, and any failure of a later page counted as one.

**Fix.** A short series needs the bank's whole list, or `partial` in its template. A status that may be a failure fails the attempt. A proof can't yet hold the bank's 404, so without a list an honest short series needs `partial`.

**Test.** `a_series_that_stops_early_is_valid_only_if_its_template_says_partial`, `each_listed_statement_is_fetched_by_its_own_id`, `a_missing_file_ends_a_series_and_a_banks_error_never_does`.
