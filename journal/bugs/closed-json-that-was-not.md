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

## Open

- **An amendment allows more than the honest prover shows.** After `{value}` is accepted in place of `"frozen": false`, for a page with `"N"`, an honest prover with `true` states `true` and is `changed`. By the readers' code, one that states `{value}` is valid. It needs a form that takes only a string or a number. Likewise `null` in an object's place lets its keys be missing.
- **JSON in a string is closed only if it has a field.** Otherwise it is one `{value}`, so `"{\"holds\":[]}"` may fill.
- **A draft requires only 48 keys**, counted in the order of their names. Further ones may be missing, as may the objects around them, so a page without `"loans": []` is valid. Only the template's `{absent}` says so.
- **A later page that a sample needs still widens without a question**, outside rows or under a limit. The note on held values is printed before that.
- **More than 32 changes give no proof.**
- **Two logins in holes that the author calls `public` need no `unique`.** One customer's name and another's funds were valid under a shared id.
- **Version 3's cursor may be any JSON** unless its list takes all, and needs no `--allow-open-template`.
