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

The author is a script, so a person may do better or worse. No session is run, and only a name is tried with other picks
than the honest prover's. Borrowers are generated to be hard cases, so the shares below aren't those of a real bank.

## Figures

The aim was no false verdict at 10,000 banks. **That isn't met: there was time for only 1,000, and some verdicts are false.**
These are the seeds 1000 to 1999, which no fix had been tried on: `layouts PROGRAM --seed 1000 --count 1000`, with
`--no-readers` for the release.

| | f39dc2b0 | 33184329 |
|---|---|---|
| Refused drafts | 318 | 266 |
| Verdicts | 10,912 | 11,744 |
| False verdicts | 457, at 141 banks | 16, at 8 banks |
| Of those, with a flaw that no sample had | 29 | 15 |
| Of 7,005 honest borrowers, those who can prove | 69% | 72% |
| The same for funds, debts and income | 83%, 36%, 83% | 75%, 62%, 80% |
| The same in JSON, HTML, XML and CSV | 75%, 65%, 65%, 72% | 98%, 66%, 52%, 52% |

A borrower at a bank whose draft was refused counts as unable to prove. The shares fell in XML and CSV. There a shape
often can't name a section, so a draft that used to let the wrong section count is now refused. We didn't count
how much of the fall that explains.

Both columns include a mistake of the scripted author, which freed the class of a totals row when asked. It gave two of the
16 (seed 1916), among them the only one that needed no unsampled flaw, and the author now holds that class. The other 14
need a section, an attribute, a badge or a card in credit that no sample had. `crates/cli/tests/layouts.rs` has an
expected failure for each kind.

## What it found in unreleased fixes

| Find | State |
|---|---|
| A cap read the deposits' list too, so deposits cancelled debts | Fixed |
| The name of a CSV file's first section was free, so a customer with only loans proved funds | Fixed |
| If a sample began with closed accounts, the draft asked about its active ones instead | Fixed |
| A sample's badge "Closed" in a free cell wasn't asked about | Fixed |
| A cap in markup never asked which kinds to skip, and couldn't pass over a total | Fixed |
| A date in JSON inside a string was too long for its field | Fixed |
| A borrower without debts fails a cap, if the bank leaves out their empty group | Open, unless the author sets `least2=0` |

## Later runs

Both used `--no-readers`, and different seeds. No run has had 10,000 banks.

| Program | Seeds | Verdicts | False | Honest borrowers who can prove |
|---|---|--:|--:|--:|
| f39dc2b0 | 1,000 from 100000 | 11,056 | 382 | 4,909 of 7,061 (69.5%) |
| 5b64bbe4 | 2,000 from 60000 | 29,984 | 0 | 13,202 of 14,207 (92.9%) |

Models that tested drafts found false verdicts in 5b64bbe4 all the same, on layouts that the generator lacks.
