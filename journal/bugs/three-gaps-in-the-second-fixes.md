# Three gaps in the fixes of drafts, amendments and approvals (open)

**Found by** a model that tested those fixes with 35 new layouts, 18 exports and 7 amended pages. Three layouts and one amended page gave a false `valid`, and no export gave a false total. Release 0.6.0 has all three faults, in wider forms. No fix has been tried, and the causes are from reading.

| How it shows | Cause | Test |
|---|---|---|
| A flat list of JSON has the items "Deposits" and "Loans", each with an amount and `"header": true`. The author holds `header`, and a loan of 90,000 counts as savings | The doubt `funds.headings` sees only items without an amount, and not those that a held value excludes | `known_issue_a_heading_of_json_that_has_an_amount_is_not_doubted` |
| The titles stand in their own table, above a paragraph and then the rows. The bank swaps Balance and Limit, and the author accepts that. A limit then passes for the balance | Only the last constant text before the rows counts as their titles | `known_issue_an_amendment_moves_titles_that_a_text_parts_from_their_rows` |
| `--allow reads` sends `GET /pay/900USD?to=stranger` | A segment with letters is no number, and figures are sought only in the query | `known_issue_allowing_reads_covers_an_amount_with_its_currency_in_the_path` |

Each follows a fix that recognises a harmful form and allows the rest. That is the likely common cause.

**The same model's review of changed tests.** `tools/layouts` now draws its new kinds of page from the bank's own dice, so an old seed gives another bank, and some samples have a long list. That eases its limit on refused drafts. `strikes` excuses a lost POST after a fault of the first relay without checking that this relay carried it. Both are still to be made strict.
