# A mark that all customers had went unasked

**Found by** `tools/layouts`, at the seed 91128.

**How it showed.** A reversed salary counted as income. Its card said "DR" in a list of labelled values, and the author was never shown that word.

**Cause.** In a list without fields, a draft asked only about the kinds of item that some customer lacks. Every customer had "DR" on a purchase.

**Fix.** Inside a row or a section, a kind needs no answer only if the author's own has it too.

**Test.** `a_mark_that_all_customers_have_on_other_rows_is_asked_about`.

**Cost.** With this and the other fixes of drafts, `layouts --seed 95000 --count 150 --insertions 0` gave 1,472 of 1,500 honest borrowers a proof, and no false verdict. Before this one, the seeds from 91000 gave 1,464 with and without the others. Their answers rose from 1,827 to 1,919, and the proofs with a change that no officer may accept from 22 to 25.
