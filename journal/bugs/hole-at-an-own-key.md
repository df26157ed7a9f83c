# A hole at an own key carried any word

**Found by** a model that tested [the rule for own keys](own-key-changes-the-operation.md). Its template searched for `closeAccount`,
read the echo as an id, and posted `op=getBalance&op={{page}}`.

**Cause.** Every hole passed for a number or a cursor.

**Fix.** Only the request's own cursor does, and a hole whose alphabet has no letters. A cursor comes from the answer to the
borrower's own POST, so a template can't plant it. Beside a word, each item of a list and each value of a key keeps its place.

**What is left.** If that answer itself has an operation's name, a template can call it the cursor and add it under a new
key. Only a list of names could tell `action` from `after`. The borrower approves that body:
`known_issue_a_cursor_at_an_added_key_can_name_an_operation`.

**Cost.** An id at an own key needs an alphabet of digits, or the flag for that very POST.

**Tests.** `a_hole_at_an_own_key_carries_no_word_that_a_page_has_echoed` and `a_cursor_is_no_further_item_beside_a_word` in
`crates/requests/tests/sending.rs`.
