# A draft's own samples got the verdict `changed`

**Found by** a model that tested the command, at a bank whose later pages have a key `prev`.

**Cause.** The draft checked later pages for problems, and a new name is none.

**Fix.** Such a key is put to the author like any other. Any other new name fails the draft.

**Tests.** `a_key_of_later_pages_is_put_to_the_author` in `crates/draft/tests/drafts/json.rs`.
