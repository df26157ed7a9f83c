# An amendment moved a field to a limit, or hid a row's kind

**Found by** a model that tested drafts and amendments, after [the rule for what no amendment covers](../what-no-amendment-covers.md) was written.

**How it showed.** Each accepted change was true of an honest page, and later borrowers got a false `valid`:

- The column "Limit" moved before "Balance". The two changes only added and omitted a title.
- A limit came between a balance and the label below it, in another tag. The online key accepted that.
- Each row of JSON gained `type` or `status`. A press for "savings" or "POSTED" let loans and declined payments count.

**Cause.** The rule guarded rows and lookalikes, but not the texts that say which figure is which. In JSON it took a hidden value in a row for harmless unless a list took `all`.

**Fix.** No amendment covers an edit among the titles of a row with several values, or one that could give an amount's label to another figure (`outline/edit/labels.rs`). None covers a new value or flag in a row with fields or roles, or a hidden value in an object that has an amount of its own. The verifier applies this to signed amendments too.

**Cost.** A renamed column, and a new key in a row other than `null` or `[]`, need a new template. Outside a `<table>`, titles are known only as a run of like elements before the rows, so two paragraphs there count as titles. We didn't measure the share of changes that this takes.

**Rejected on paper.** Refusing only a title that the outline has elsewhere: the bank may rename a column as it moves it.

**Tests.** `no_amendment_moves_the_titles_of_columns`, `no_amendment_gives_the_label_of_an_amount_to_another_figure`, `no_amendment_covers_what_could_tell_the_kind_of_a_row_that_counts`, `no_amendment_hides_a_value_beside_the_amount_of_a_lone_account` and `a_page_with_anything_new_is_changed_and_one_that_lacks_a_constant_is_refused`.
