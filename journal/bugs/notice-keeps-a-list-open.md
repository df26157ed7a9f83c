# "No payments" counted as a row

**Found by** a model that tested paging.

**How it showed.** A borrower who fell short was told that the list may go on, though its last page was empty.

**Cause.** Every element with the row's name counted, even titles and notices.

**Fix.** If a row has several texts with fields, an element that doesn't fit is no row when it has one text or no digit. No reader changes.

**Tests.** `a_row_that_says_that_a_page_is_empty_ends_its_list` and `an_empty_page_ends_a_list_whose_link_is_only_in_rows_of_markup`.
