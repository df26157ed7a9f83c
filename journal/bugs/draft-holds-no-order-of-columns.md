# A draft summed the wrong column once the columns had moved

**Found by** a model that tested drafted templates.

**How it showed.** A table in JSON had `"columns": ["loan","owed","paid"]`, and a field summed `$.rows[*][1]`. The draft asked only about `/columns/*`. Its strictest answer looks like the very list, but holds no order, so a page with `owed` last proved a debt of 50,000 to be at most 10,000.

**Cause.** A draft wrote `*` for every index of a list beside the rows.

**Fix.** Where a field takes a column by its index, that item of such a list also gets its own place, `/columns/1`. The verifier could already hold it.

**Cost.** One more question for each short list beside such a field. A longer list is still asked about as a whole, where the only short answer is `"any"`, so the author must write the column's place.

**Test.** `a_column_that_is_taken_by_its_position_is_asked_about_in_that_position`, seen to fail.
