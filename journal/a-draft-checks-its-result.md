# A draft checks its own result

## The problem

Models that tested 0.5.0 found about twenty ways to get a false verdict from an unedited draft. The proofs were true to
their templates, and the templates didn't say what their authors meant. The draft had two checks of its own, `may_fit` for
JSON and `check_told_apart` for markup. Each imitated the interpreter, and the second returned early for any amount and
any held place. Two earlier rounds had added a question for each case, and each time testers found further ones.

## The choice

Both imitations are gone. `Shape::offers` has the real interpreter list every value that a prover could take, and one last
step, `crates/draft/src/check.rs`, judges the finished shape by that list.

- **Picks.** A row is plainly meant only if all that stands around it equals what stands around the author's row: each
  ancestor's tag, and the text between rows at each level. No element has a special meaning, so a heading, a legend, a
  banner row and a sibling in XML are one case. Any other row is put to the author, and `--free rest` doesn't answer.
- **Spoiled samples.** Each held value is changed, and the number of offers must fall. That counts rows, so it needs no
  sample that meets the bounds. Only the row that was pointed at is spoiled, since one skeleton reads all rows.
- **Limits.** Putting a large amount in each row would test nothing for the rows that are offered, which are read by
  definition. So the step looks at the others: it puts a row in the titles' place, and asks about amounts elsewhere.
- **Fit.** The command runs the template without its bounds as `template try` does. It keeps the first responses, so that
  no POST is sent twice, and fetches only later pages.

## What else was considered

| Option | Why not |
|---|---|
| Find the picks from outside, by proving, erasing the value and proving again | It reads the page once for each row |
| Hold by itself whatever excludes a rival | Month headings and loans' headings look alike, and only the author knows |
| Refuse every rival | A statement with a heading for each day could never be drafted |
| Ignore all digits when comparing places | `<kind>1</kind>` and `<kind>2</kind>` would be equal. Only words of three digits or more are ignored |

## Wrong guesses

We took holding more ancestors to be free. Among 360 generated pages with a limit on debts, 75 drafts then had too many
states to prove, and the library hadn't noticed, since only the command compiled them. A draft that is too large now gets
the `nesting` that its samples need. Of 120 such pages, none was then too large, and 4 were refused because no shape can
name their list. No verdict was false in either run. The author of the fix wrote those layouts (`layouts.rs`).

## What it can't see

Rivals are sought in first pages only, and only in what the samples have. If no sample has a loan, or a second account,
the draft can still accept one. `known_issues.rs` has a test of each.
