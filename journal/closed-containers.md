# A list of all rows closes its container

## The problem

A list of markup that took `all` read only the elements that were named like its row. With the row `<p><b>{debt}</b></p>` in `<section id=loans>`, a page with `<article><b>$900,000</b></article>` there had no rows, and so met any cap. A test that renamed the row's tag showed it. The property tests had not: the interpreter and the reader shared the rule, and the generator even put free markup among such rows.

## Options

| Option | Outcome |
|---|---|
| Demand one row at least | Rejected. It misses one odd row among ordinary ones, and refuses a borrower without debts |
| Refuse only text outside rows | Rejected. `<credit owed='900000'/>` has none, and neither has the `<template>` that stands for streamed rows |
| Refuse every text and start tag outside rows | Too strict. A second `tbody` is honest, and so is a `ul` that gives way to a notice when it is empty |
| **The same, but pass the seven elements with which HTML groups rows** | Chosen. What is inside them is still checked |

## What else could end the place early

Closing the container helps only if nothing but its end tag leaves it. The first plan overlooked these:

- **A heading.** A list that was named by its heading alone ended at `<h3>Overdue</h3>`. Such a list now needs `inside` or `columns`, and a heading in there is refused like any other element.
- **A heading in another unit's row.** A borrower could pick that subheading as `<h3>{holder}</h3>`. The shape is refused.
- **A table in a named table,** whose rows are out of the place. It is refused outside rows.
- **A second script.** The borrower picks the script whose JSON is read, and so could pick the empty one of two. A script with a list of all needs a constant `id`. That rests on the assumption that pages are well-formed, since the reader doesn't check that the `id` is unique.

JSON and CSV needed no change: every item or line is taken or skipped by a declared rule, and an unknown key is a new name.

## Cost

The readers of lists of all changed. The pinned digests of the other readers did not. The stored samples of shapes share one trust file, so all five were made anew, though only XML's reader differs.

These honest pages can't be proved any more: a notice that is bare text in the container, a wrapper other than those seven around only some rows, rows of a `some` list among those of a list of all, and a list of all in a script without an `id`. A draft now names the rows' parent, but its author still writes `skip`.

## What no rule of shapes can end

- **Rows outside the declared place,** as in a second section with another `id`, or in a container that a script fills later. Only holding the whole page would see them, and that refuses most cosmetic changes.
- **Cells that a draft takes for rows.** `[{"v": 5}, {"v": 9}]` is the same text whether it lists accounts or columns. A shape can hold a position already, so the fault is the draft's guess. It would end if drafts asked about every array.
- **Freed indices, as in Nuxt's payload.** The author declares free the value that gives another its meaning, and nothing tells an index from any other number. Following references takes more than a finite automaton.

[The review](reviews/closed-containers.md) ended the last two in drafts, and found four more ways to leave a row unread.

## Scripts among titles

To save states, a heading, caption or title with a `script` or `textarea` fitted nothing. That is safe where the borrower picks, but a list of all missed a second table with a debt of 900,000.

| Option | Outcome |
|---|---|
| Refuse the page while the titles could still fit | Not built. It costs no states, but the interpreter compares only whole texts, so it would need a matcher of prefixes |
| Name the container by `inside` alone | Not built. Tables without an id couldn't be proved, and a script in a heading would still hide one |
| Pass these elements in every shape | Not built. Shapes that pick would pay for nothing, and a stored sample's reader would change |
| **Pass them as `style` is passed, in a shape with a list of all** | Chosen. It is one condition, which both readers share |

| List of all | States before | After |
|---|---|---|
| A caption and one title | 1,664 | 2,176 |
| A heading of four words, and four titles of two | 4,585 | 6,761 |
| The same inside a `div` | 47,499 | Over the limit of 65,536, or 55,563 with `nesting` 6 |

Two pinned digests changed. The stored samples verify unchanged.

Text in `template` or `noscript` counts like all hidden text, so it makes another title, whose table is outside the place. **Still open,** with a `known_issue_` test: a table among the caption and titles ends them, and so does a heading there if the shape names any. [The bug's page](bugs/debts-outside-a-lists-place.md) has a review of this change, and the fixes that were weighed.
