# A filter's own word was taken for a login if the page escaped it

**Found by** a model that tested templates. No release had this bug.

**How it showed.** A filter for `普通預金` gave no proof of JSON that wrote it with `\u` escapes, unless the borrower consented to show a code.

**Cause.** A tested value was searched for codes as it was spelled, and a run of escapes reads as one.

**Fix.** Its escapes are undone first, as they are for a field.

**Cost.** None.

**Test.** `a_filters_word_is_no_code_however_the_page_escapes_it`, seen to fail.
