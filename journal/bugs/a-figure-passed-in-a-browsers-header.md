# `--allow reads` sent a figure in a header's name, or in a browser's header

**Found by** a model that tested [the rule on figures](a-figure-with-letters-passed-for-a-word.md).

**How it showed.** A GET was sent unasked with `X-Amount-900: yes`, the cookie `amount900=yes`, `Referer: …/confirm?to=4711&amount=900`, a figure in `Accept` or `Sec-Order`, or the path `/pay/stranger/v9.9`.

**Cause.** Only values were read, a browser's header was trusted by its name, and any segment could be a version.

**Fix.** Names are read too. A browser's header may have only the figures that browsers write there, and `Referer` and `Origin` are judged as addresses. A path has one version, before its last segment. What the borrower has sent still passes. So does a name with digits whose hole stands nowhere else, since banks have cookies such as `TS01a2`.

**Tests.** `allowing_reads_covers_no_figure_in_a_header_unless_the_borrower_sent_it`, `a_name_may_have_digits_if_the_borrower_has_its_value_under_that_name` and `allowing_reads_covers_no_argument_of_the_templates_own`.

**What remains.** A bank could read an API's or a browser's version as an amount: `known_issue_allowing_reads_covers_an_amount_that_is_spelled_as_a_version`.

**Since then.** [Every such GET needs its name](allowing-reads-sent-gets-that-act.md), and one test has replaced those of spellings.
