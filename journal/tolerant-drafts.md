# Drafts that hold less

**The problem.** In [the trial](reviews/templates-trial.md), a replaced class refused 4 of Datasette's 20 customers, and renamed ids refused everyone at Django's admin. A badge refused a row. A name couldn't be joined to a list whose link is in its rows.

| Change | Chosen | Rejected |
|---|---|---|
| Classes | A class is needed only if it tells the row from others in the samples, is a row's only mark outside a table, or is held. Others are optional, so a replacement gives `changed` | A missing class as a new name: any `<span>` would then pass for the name, and the author would get `changed` proofs of nonsense. Free classes by default: `closed` would be `valid` |
| Badges | `{any tags}` passes over inline tags in a free cell | Any tags: a reader would have to balance them, and they could hide a row. Tags beside a held text: `<b>DR</b>` is one |
| An ancestor's id | The author chooses between it and the label before the name | Holding neither: any `<strong>` would be the name |
| A link in rows | The link gets a copy for each further home, and one check makes them equal | Two names in `link`, which every user of the link would have had to learn |

## Measured

The model that made these changes drafted on two generated customers, held the kind and the currency, and freed the rest. It ran `template try` on pages that Datasette 0.65.8 and Django 5.2.20's admin rendered for 20 others. No proof was made, and the customers and changes are like the trial's, but not the same.

| | Datasette | Admin |
|---|--:|--:|
| `valid` | 16 | 20 |
| `changed`, by the class `type-int` | 4 | 0 |
| `valid` with `--set funds.new_classes=any` | 20 | Not run |
| Refusals among 11 changes, with renamed ids, reversed classes and a badge | 0 | 0 |

A new key around a row of JSON, and a new `Content-Language`, still give `changed`.
