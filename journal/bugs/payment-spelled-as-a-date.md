# A payment spelled as a date passed for a read

**Found by** a model that tested `--allow reads` against a bank that notes its requests.

**How it showed.** `GET /pay?to=stranger&amount=0900-00-00` and `?on=2027-01-10;to=stranger;amount=900` were sent unasked.

**Cause.** Any value whose first ten bytes had the form of a date counted as one.

**Fix.** A date is the whole value: a day from 1970 to 2099 or an input's, and at most a time. `;` parts a query's pairs too. A stricter date alone left `to=stranger&amount=2027-01-10`, so a lone word is no longer covered beside a date.

**Tests.** `allowing_reads_covers_no_argument_of_the_templates_own`. No form tells a real date from an amount, which `known_issue_allowing_reads_covers_an_amount_that_is_a_real_date` shows.

**Since then.** [Every such GET needs its name](allowing-reads-sent-gets-that-act.md), and one test has replaced those of spellings.
