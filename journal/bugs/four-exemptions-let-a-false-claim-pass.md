# Four exemptions let a false claim pass

**Found by** a model that tested drafts with a truthful author.

| How it showed | The exemption | Now | Test |
|---|---|---|---|
| A loan under "Loans" met a floor that had a cap beside it | Any cap spared a list the doubts about headings, groups and totals | Only a cap without a floor does | `a_heading_with_an_amount_is_doubted_under_a_floor_though_that_has_a_cap_too` |
| A debt of 9,000 was moved between two fetches, and met two limits of 1,000 | Only a floor above zero could be moved | Any amount that is shown or has a bound can | `an_amount_can_be_moved_whatever_a_proof_says_of_it` |
| A search that gives only its newest 40 rows was whole | A table on several pages wasn't asked `table.capped` | It is | `a_search_on_several_pages_that_the_bank_may_cap_is_whole_only_below_the_longest_sample` |
| A filter hid a loan and the bet that it paid for, and every balance was true | A table with balances wasn't asked `table.filtered`, and had no caution | Every whole table has both | `balances_make_a_table_whole_only_if_the_bank_keeps_no_filter` |

**Cost.** A limit on several pages needs `allow_moved_funds`, and the guide's table needs one more answer.

The same model found that a second assurance voided a template's amendments. An amendment now counts for a template that has gained any of those keys: `an_assurance_counts_only_in_the_lenders_copy_and_needs_no_new_proof`. It also saw that a table's repeated rows were sought in sets that each page built anew. They now grow from page to page.
