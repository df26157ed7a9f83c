# Verdicts against the truth, at generated banks

The model that wrote `tools/layouts` wrote none of the fixes to drafts or shapes. It read the drafting code to learn the
questions, and took the layouts from how banks write pages.

## Method

- **A bank** has one of eight formats: JSON by itself, in a string or in a script; HTML as tables, cards or lists; XML; or
  CSV. Its rows stand in one list, or in sections by kind, status or currency. Spellings of amounts, signs and dates vary.
  It may have totals, hidden or struck rows, badges, an advertisement that looks like a row, payees' names, and pages.
- **A claim** is a lower bound on one deposit, a cap on all debts, or a total of recent salaries. Most show the holder's
  name. The truth is computed from the customer's accounts, and never from a page.
- **The author** runs the real `template draft` on three samples. It holds each value that changes a field's meaning, when
  asked, and accepts a doubt only if the rows shown may truly count. Otherwise the draft counts as refused. At three banks
  in four, the samples have each flaw that the bank can show: a void, foreign, reversed or old row.
- **A verdict** is that of `template try`, for each of 16 fresh borrowers. A valid one must also pass the compiled readers,
  and offer no other name. For the release f39dc2b0, only `template try` was run.

The author is a script, so a person may do better or worse. Its own mistakes gave one false verdict at first: it chose a
row that ended before an empty cell for the sign. No session is run, and only a name is tried with other picks than the
honest prover's. Borrowers are generated to be hard cases, so the shares below aren't those of a real bank.
