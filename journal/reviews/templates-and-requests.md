# Review of templates of version 3 and their requests

A model that wrote none of it read the changes to shapes, drafts, consent and paging since 46bf0f2e. It looked for a false `valid`, a leak beyond the consent, and an honest borrower's refusal. It found no way to make the verifier accept pages that don't meet their template. It didn't read the zero-knowledge argument.

## Found and fixed

| Kind | Find | Rule now |
|---|---|---|
| False `valid` | [Spliced rows, a payee for a name, a mask for a link](../bugs/rows-that-others-could-pass-for.md) | Such templates and drafts are refused |
| Leak | [A pattern spelled the login](../bugs/pattern-spells-the-login.md) | It counts as a test |
| Leak | Consent cut a list of words at 500 characters | No test is cut |
| Leak | A word decided whether paging went on and what was reported: by `skip`, by a bare number's prefix, and by which unit got a row | Without tests any row may be skipped, and no unit uses up a row |
| Leak | A total decided whether two pages were fetched again apart | Only names outside lists decide that |
| Leak | A row that a proof could leave out was reported only if a bound failed | Pages that could be met without tests have no report |
| Leak | An error confirmed a guess at a respelled secret, or by the page that it named | The search that guards shown texts also guides the blanking. The first blanked page that fails is named |
| Access | `own_keys` could name `query`, `operationName` or a stored query's hash. A hole could follow `;_method=` | Both obey the rule for holes in a query |
| Refusal | Joint lists each chose their own owner. A link in rows filled no hole unless a row passed | One owner is chosen for all lists |

Two fixes have a price. A list with `skip` words no longer reports a respelled value. A draft asks for a heading or an ancestor wherever a row with the same tags has a text that differs between customers.

**A wrong turn.** To keep those reports, we first named the nearest row whenever none fitted. A borrower with only skipped rows then got a proof or a report, depending on any other bound.

## Left open

The first was ended later by [a veil](../veiled-secrets.md). [The entry on requests](../own-requests.md) has the third and fourth.

- A text of markup can guess at a secret that the page repeats. Requiring the blanked page to pass too would refuse borrowers whose cookie is one of the page's words, and wouldn't stop a guess that the filler fits.
- A name's label can be spelled by a memo that no sample has. A mask that differs between the samples passes if the author's pattern allows it.
- Nothing says which of a bank's own keys chooses the operation.
- `{{x}}.co.uk` parses. The list of public suffixes also has real providers of tenants, so it can't decide.
- If two scripts of a page differ only in what is tested, the test decides whose cursor is followed.
- `template try` doesn't search a document for the login, though `prove` does. Neither looks inside compressed streams.

## What held

| Subject | How it was checked |
|---|---|
| One start for each field | Read, for each type of field after free text |
| The stored readers of caches' reports | Read. Their test compares whole readers with the rules |
| Stable cursors | Each request is an edge from its cursor to the next. The edges form a path from the first cursor and perhaps loops, so no page is missing. Tested with every order and repetition of two |
| A link in three requests' rows | A lying prover with a stranger in each place |
| Documents | Cut and filled by the marker's answer, in a shared session, and with another owner's header |
| Hosts, cookies, paths and nested JSON | 34 templates through `template check`. The domain-wide cookie was only read, with its test |

## Rewritten tests

They are as strict as before, with two exceptions that follow from their designs. A link no longer refuses `****1234` by itself, but only by its author's pattern. A greeting before a name can no longer be freed, so a test that accepted `Hi` for `Good morning` no longer does.

## Other spellings of a template

Of 54 respellings of one file, such as other encodings, line ends and dates, 33 gave the expected result and 21 were refused with their place. None was misread.
