# Closed JSON

## The problem

A model that tested drafts wrote three pages of JSON that each gave a false `valid`. In each, a value that the samples had as `null` or `[]` held a loan, and the draft had made it `{any}`. [Refusing open templates](open-templates.md) made that safe, and left every drafted template needing a flag.

## What a skeleton says of unread values

| Option | Outcome |
|---|---|
| Keep `{any}`, and hold shared `null`s as constants | A constant that differs refuses the borrower, and `{any}` still hides any object |
| Name unread lists in `lists`, with `"take": "none"` | Not built. Each needs a pointer far from its place, and takes one of the proof's fields |
| **`{value}`, `{more}`, `{or}` and `{skip}` in the skeleton** | Chosen. It still looks like the page, and repeated parts need no field of the proof |

The options of `{or}` must start with different bytes, so the reader stays deterministic and the prover has no choice to make.

## What a change states

| Option | Outcome |
|---|---|
| The key alone, as in version 3 | An amendment for a key that held `null` would also cover the day on which it holds a loan. That is the original fault again |
| The value itself | It discloses the customer's text, and an amendment would fit one customer |
| **The key and the value's sort** | Chosen. There are seven sorts, and each is a piece of skeleton, so accepting a change only adds an option |

It reuses `NewName`, so proofs and amendments keep their layout. The first spelling was `lien: null`, whose space broke the command's `--ignore`.

A missing key is a change too, unless it is a `{value}`. Treating a missing `"loans": []` as empty would have saved a field of the proof, but a page whose loans failed to load would then pass.

A proof can require a key only where it knows how often that comes, so keys inside `{or}` and `{more}` may be missing.

## Drafting

Closing is a last pass over the finished draft. The drafter's checks of what a prover could pick then run on the looser skeleton, which can only overstate the risk, and a draft with a page of markup simply skips the pass. It ignores rows that the skeleton's constants keep out: a loan's `lien` would otherwise be allowed in a checking account.

A wrong guess: changes could be applied in the order of their names. One row with a new key and another with a list in the object's place then failed, since freeing the outer value took the inner place away.

## Not done

- CSV, words anywhere in a memo, and texts as inputs.
- The share of honest customers who get `changed` has been measured on no real application.
- A key that is new in many sorts takes several of the 32 changes.
