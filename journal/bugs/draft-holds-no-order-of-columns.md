# A draft summed the wrong column once the columns had moved

**Found by** a model that tested drafted templates.

**How it showed.** A table in JSON had `"columns": ["loan","owed","paid"]`, and a field summed `$.rows[*][1]`. The draft asked only about `/columns/*`. Its strictest answer looks like the very list, but holds no order, so a page with `owed` last proved a debt of 50,000 to be at most 10,000.

**Cause.** A draft wrote `*` for every index of a list beside the rows.

**Fix.** Where a field takes a column by its index, that item of such a list also gets its own place, `/columns/1`. The verifier could already hold it.

**A wrong first try** gave the place to every value of every short list. A tester showed that `"/cards/1/blocked": [false]` came already decided and refused a customer with one card, and that `"any"` at `/sources/1` lifted the decision for all sources. Only a text that tells the item from the others is asked about now, and none comes decided. That tester also summed `$.data[1][*]` in a table that is stored by columns, so an index before the wildcard counts too, unless no array has other items.

**A second tester** still got a decided place, where an id happened to be the number of rows. `a_name_at_an_index_is_not_taken_for_the_number_of_rows` was seen to fail before we mended that.

**That tester also found** that columns which are named by numbers or pairs got no question, and that `"any"` at such an index lifted the decision at `*`. A field with an index is now [only genuine](../only-genuine.md), and a template with such an `"any"` is never valid.

**Cost.** One more question for each short list of different texts beside such a field. A longer list is still asked about as a whole, where the only short answer is `"any"`, so the author must write the column's place.

**Test.** `a_column_that_is_taken_by_its_position_is_asked_about_in_that_position` and `only_a_name_that_tells_columns_apart_is_asked_about_at_its_index`, both seen to fail.
