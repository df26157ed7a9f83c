# Every page passed for the first request

**Found by** a model, when the canaries' test missed a table's text in the review.

**How it showed.** Under a shape, each of a report's `sessions` had the `request_index` 0. By reading, the lender's check of a page's `Date` also took the first request's word for every page.

**Cause.** Only the reader of old templates set a page's request.

**Fix.** The reader of shapes sets it too.

**Test.** `the_review_has_each_word_of_a_table_and_the_consent_denies_none` checks the index.
