# Two picked rows came from two pages

**Found by** a model that tested [the earlier fix](a-draft-guessed-rows-and-payments.md).

**How it showed.** One sum of 6,000 was valid as at least 5,000 in checking and as at least 5,000 in savings. It was moved between two pages of one request, whose template lacked `allow_moved_funds`.

**Cause.** A picked row was spared, since it may stand on any page. Other amounts were looked for only in earlier requests.

**Fix.** It is spared only if its request has no such amount outside its row.

**Test.** `a_picked_row_can_be_moved_to_another_page_only_beside_an_amount_of_another_row`.
