# With `--body-out`, `verify` left a template's findings out of its text

**Found by** a model that tested the clients.

**How it showed.** The text said that the proof was valid, and named no field, bound or choice of the borrower's.

**Cause.** To keep the body off the terminal, the command printed only the summary of one page, which knows nothing of templates. `--get` and `--at-least` did the same.

**Fix.** The template's findings follow that summary.

**Test.** `writing_a_body_out_leaves_the_templates_findings_in_the_report`.

**Cost.** None.
