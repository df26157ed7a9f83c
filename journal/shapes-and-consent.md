# What a shape confirms, and what its errors tell

**The problem.** [A reading of format 5](reviews/format-5-second-reading.md) found three leaks. Consent listed tests and constants, but a proof also confirms keys, spellings, widths and numbers of rows. An author could plant a fault behind a constant, and learn from the report's place whether the constant held. And a right guess at a secret's start failed as `credential`, and a wrong one as `unmet`.

## Consent

Adding a sentence for each missing key would have left the next key out too. So the shape keeps its own text, and consent walks that: every key of a request or a field becomes a clause, unless the field's sentence has it. A key without wording of its own is printed by its name. These items are never cut at 500 characters, since an author could put the guess in the part that is cut. A row of markup still reads as markup.

## Reports

Leaving out only the bounds wasn't enough. The report is now found with no word, no constant of JSON or of a header, and no count of rows applied. Whatever else fails is a shortfall, with no report.

- **It costs a signal.** If a bank respells `USD` as `usd`, every borrower falls short and none can report it.
- **Texts of markup still count as layout.** Without them a row often can't be found. So a report has `tells`, which lists what it may confirm.
- **A template whose picked row fills a hole gets no reports,** since a bound then chooses the page.

## Secrets

One coarse error for any page that has a secret would be simplest, but most HTML has its CSRF token, and those borrowers would never learn that they fall short. Instead a failure is explained on a copy of the pages with the secrets overwritten. That found only the spelling that was sent, until [the review](reviews/templates-and-requests.md).

Judging every page on that copy first would also hide which of several pages fails. It was rejected: a cookie whose value is one of the page's own words would refuse an honest borrower.

[A veil](veiled-secrets.md) has since replaced the copy.
