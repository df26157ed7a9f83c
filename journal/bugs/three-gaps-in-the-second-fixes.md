# Three gaps in the fixes of drafts, amendments and approvals

**Found by** a model that tested those fixes with 35 new layouts, 18 exports and 7 amended pages. Three layouts and one amended page gave a false `valid`, and no export gave a false total. Release 0.6.0 has all three faults, in wider forms.

| How it shows | Cause | Fix |
|---|---|---|
| A flat list of JSON has the items "Deposits" and "Loans", each with an amount and `"header": true`. The author holds `header`, and a loan of 90,000 counts as savings | The doubt `funds.headings` sees only items without an amount, and not those that a held value excludes | [Headings](a-heading-with-an-amount-was-not-doubted.md) |
| The titles stand in their own table, above a paragraph and then the rows. The bank swaps Balance and Limit, and the author accepts that. A limit then passes for the balance | Only the last constant text before the rows counts as their titles | [Titles](titles-moved-behind-a-text.md) |
| `--allow reads` sends `GET /pay/900USD?to=stranger` | A segment with letters is no number, and figures are sought only in the query | [Reads](a-figure-with-letters-passed-for-a-word.md) |

Each followed a fix that recognised a harmful form and allowed the rest. The new rules allow what is known to be harmless.

**The same model's review of changed tests.** `tools/layouts` drew its new kinds of page from the bank's own dice, so an old seed gave another bank, and some samples had a long list. That eased its limit on refused drafts. Both are now behind `--subtle`, and CI runs the banks of 0.6.0 and the subtle ones under the same limit. `strikes` excuses a lost POST after a fault of the first relay without checking that this relay carried it.
