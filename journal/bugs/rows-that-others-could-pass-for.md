# Another row, name or customer could pass for the one that was meant

**Symptoms.** All were in unreleased templates of version 3.

- `<a class=deposit>{any tags}<p>{funds}</p></a>` was allowed, though its free tags could be `</a><a class=loan>`.
- A draft found a name by the label `Hello,`, though the samples had memos and payees in the same tags.
- With `new_classes=any`, a draft's `class=name` fitted the samples' `class='name payee'`.
- A draft took `4111XXXXXXXX` for a link, though both customers had it.

**Causes.** Free tags aren't balanced. The draft's search for rival rows stopped at any held word, and compared classes with the sample's and not the template's. Equal links were noticed only beside equal names.

**Fix.** Free tags can't stand directly in an inline element. A row is a rival if it fits the written classes, and has a text that differs between customers wherever a word is held. No two samples may share a link.

**Tests.** `free_tags_cannot_join_the_start_of_one_element_to_the_end_of_another`, `a_label_that_a_memo_could_spell_finds_no_name`, `free_classes_let_no_payee_pass_for_the_holder`, `a_value_that_two_customers_share_is_no_link`.
