# A draft only warned if a proof had no room for a hold

- **Found by:** the model that wrote those holds.
- **Showed as:** With pages over 1 MiB, too many states or over 16 other amounts, a template lacked `depth`, `other_amounts` or a title, and exited with 0.
- **Cause:** The first hold that had no room dropped all later ones too, with a note.
- **Fix:** Each is tried by itself. One that ends up neither held nor freed is a question, which only its own name answers.
- **Test:** `a_guard_for_which_the_pages_are_too_long_is_put_to_the_author`, `other_amounts_that_no_template_can_list_are_put_to_the_author`.
- **Cost:** The generated banks' author accepts no such question, so about 2% of those banks lose their template.
