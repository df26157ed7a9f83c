# Closed JSON that wasn't

A model that wrote none of [closed JSON](../closed-json.md) drafted templates for banks of its own, with `--free rest`, and then proved and verified with no flag.

## Fixed

| Samples, and then a borrower | Before | Cause | Now |
|---|---|---|---|
| `"summary": {"loans": []}`, and then no `summary` | No proof: "field 12 has too few or too many values" | `{absent}` left the keys inside needed, so the readers refused what the interpreter took | `changed` |
| `"reversed": null`, but `true` in a row of one second page, and then only reversed salaries | Valid, though the draft had said that it held the `null` | Any row of a later page widened the description | Only what a sample needs in order to fit does |
| `null` and `false`, and then `true` or `9000` | Valid | Two literals became `{value}` | Just those two, unless they are `true` and `false` |
| `{"paperless": true}` and `{"student": true}`, and then `{"frozen": true}` | Valid | Keys that no two customers share passed for ids | Some key must have a digit, or else the author keeps or omits them |
| An object of 140 nulls and a note, or one with an omitted key, and then a null that fills | Valid | It got free keys without a word | The question `NAME.keys` |
| `"frozen": false`, an amendment for `"N"`, and then `true` from a cheating prover | Valid, by reading | The change `{value}` allowed any scalar | It allows only a string or a number |
| `"{\"holds\":[]}"`, and then that list filled | Valid | JSON in a string without a field is one `{value}` | The question `NAME.inside` |
| More than 48 held keys, and then a page without `"loans": []` | Valid | Further keys became optional without a word | 100 are required, and then the question `required` |
| Two logins in holes that the author calls `public` | Valid without `unique` | Only secrets counted as logins | Every hole that the borrower fills does. At first that held only with no secret, and one shared cookie defeated it |
| In version 3, an object as a cursor that isn't proved | Valid with no flag | It was free, and not counted as open | The template is open |
| `"lien": null` on the first pages, a number on one later page, and then a lien on any page | Valid | Whatever sort a later page needed was allowed without a word, and so was a new key's object under `--free rest` | The question `NAME.later` |
| `"summary": {"loans": []}`, an amendment for `null` or for its absence, and then `"summary": {}` | Valid | A key's mark had to come an exact number of times, so an object that might not come lost all its marks. So did one in `{or}` | `changed`. Such marks may come less often, and each must still follow its object's `{` |
| `--hold accounts.void --free rest`, to keep out rows with that key, a sample with only such rows, and then a void row | Valid | The key came up again as one of a later page, under its bare name, which `rest` freed. A generated bank showed it | A held key is never freed there |

## Open

- **More than 32 changes give no proof.**
