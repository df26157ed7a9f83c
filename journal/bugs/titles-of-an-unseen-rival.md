# An amendment swapped the titles of a value that the outline did not see

**Found by** a model that tested [the earlier fix](titles-got-new-words.md).

**How it showed.** "Balance" and "Limit" changed places under accepted amendments, and a limit was valid as the balance. The other value was in an attribute, an unread list, a skipped part or a constant.

**Cause.** The rule held only where the outline had a rival value in a text.

**Fix.** Nothing looks for a rival any more. If an outline has an amount or rows with fields, no swap or omission outside `head` is amendable.

**Cost.** Any rewording of such a page needs a new draft, and `template revise` writes in only additions.

**Test.** `no_amendment_moves_a_title_though_the_outline_sees_no_rival`.

**Still open.** A title that is added before an amount, in another tag than its neighbours, can be accepted under the template's own key. Nothing tells it from a banner, and refusing those would leave almost no amendment. Test: `known_issue_a_title_that_is_added_in_another_tag_is_amendable`.
