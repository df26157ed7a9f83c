# A skip could hide a debt, moved money counted twice, and shared texts were published

Known issues of 0.6.0, listed by a model that read the code.

| Bug | Fix | What stays |
|---|---|---|
| A skipped element beside a limit could hold a debt | The draft writes `{skip but digits}`, or doubts `debt.skipped` if a sample has a digit there | A written template may still have `{skip}`, and no proof sees what a script or a style sheet hides |
| Money that is moved between two fetches counts twice | The draft doubts `funds.moved` | A written template isn't doubted |
| A text that samples share by chance was published | The author confirms an outline's texts at a terminal, and a script those that only two customers share | A script confirms none that three share. Asking always would stop every script that drafts markup |
| A total passes for an account if only free text tells them apart | Its words now reach every text of the row, and any sample's subtotal is doubted | A total in other words still passes. Refusing such rows would leave banks with only nicknames without a template, and comparing sums needs the hidden amounts of rows that aren't taken |

**Tests.** `under_a_limit_a_skip_has_no_digit_or_is_doubted` and `balances_that_are_added_up_over_several_fetches_are_doubted` in `crates/draft/tests/drafts/whole.rs`. `the_author_confirms_the_texts_that_samples_share` and the two expected failures in `rulings.rs` beside it.
