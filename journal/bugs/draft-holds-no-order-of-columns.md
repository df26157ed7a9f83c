# A draft summed the wrong column once the columns had moved

**Found by** a model that tested drafted templates.

**How it showed.** A table in JSON had `"columns": ["loan","owed","paid"]`, and a field summed `$.rows[*][1]`. The draft asked only about `/columns/*`. Its strictest answer looks like the very list, but holds no order, so a page with `owed` last proved a debt of 50,000 to be at most 10,000.

**Cause.** A draft wrote `*` for every index of a list beside the rows.

**Fix.** Where a field takes a column by its index, that item of such a list also gets its own place, `/columns/1`. The verifier could already hold it.

**A wrong first try** gave the place to every value of every short list. A tester showed that `"/cards/1/blocked": [false]` came already decided and refused a customer with one card, and that `"any"` at `/sources/1` lifted the decision for all sources. Only a text that tells the item from the others is asked about now, and none comes decided. That tester also summed `$.data[1][*]` in a table that is stored by columns, so an index before the wildcard counts too, unless no array has other items.

**A second tester** still got a decided place, where an id happened to be the number of rows.

**That tester also found** that columns which are named by numbers or pairs got no question, and that `"any"` at such an index lifted the decision at `*`. A field with an index is now [only genuine](../only-genuine.md), and a template with such an `"any"` is never valid.

**Later** a draft [stopped judging](../drafts-keep-nothing-unasked.md) which lists name columns, and asks about the item at a selector's index in every list. That costs a question for each value of that item.

**Test.** `whatever_stands_at_a_selectors_index_is_asked_about` and `nothing_at_an_index_comes_decided`.
