# Review of closed containers

[The change](../closed-containers.md) was model-reviewed by a model that wrote none of it. The question was whether a claim about all rows can hold because something went unread. The review read the compiled readers and the interpreter, and each case of a page ran through both.

## Found and fixed

| Case | Cause | Rule now |
|---|---|---|
| A second `<section class=loans>` with a debt of 900,000 went unread if it lay in another unit's `<section class=card>`, or had both classes | Named ancestors form one tree, and a tag opens only the first child that it fits. The first container satisfied "the page must have it" | The context remembers that a list's ancestor couldn't open, and refuses the page if the list's heading and titles then hold |
| So did a second table inside another unit's table | A nested table's titles aren't read | Any table there counts as the list's, and refuses the page |
| A shape could free all titles, so that in a table or file without any, the first debt is the title line | Nothing compared `columns` with `row` | The title of some field's column is constant, or has a word that its cell and its `like` lack |
| `last_line` could fit a row, as `Total,{any}` fits a loan that its borrower calls Total. A file that is cut there looks whole | Nothing compared it with `row` and `skip` | It must differ from them |

The first case's test at first failed before it reached a page with a debt, and its two pages with a heading were refused for another cause. As mended in the second review, all four pages are accepted by reader and interpreter when the rule is taken out, and so is the second case's. For the last two the tests showed only that the shape was accepted.

A first idea was to refuse every covered ancestor. That would refuse a menu's `ul` in a named `header`, for a list in `ul` under the heading Loans. Opening both ancestors would need a set of places in each state. The rule that was chosen still refuses too much if a list's outermost ancestor has no marks and it has no heading. One pinned digest changed, and the stored samples verify unchanged.

## What held

- **JSON:** 16 pages with a wrapped, renamed, repeated, streamed (`"$L5"`) or trailing debt, with no pick and with a pick on each byte.
- **CSV:** lines of another length, separator or word, a line after the last, and a missing last line.
- **Pages:** markup and CSV can't take all rows over several. JSON's tests already cover a gap, an early stop and an address without its cursor.
- **Honest pages:** an empty list, and a caption, titles and a total under `skip`. A total that differs from a row only as `Total {any}` does from `{debt}` can't be declared, since the check doesn't look into amounts. It needs another tag, class or constant.

## Drafts

- **Cells that are objects.** Asking about every array would add a question to every draft. So a draft asks where the borrower picks one item, and some sample has two that fit all that is held. A held currency that all cells share doesn't silence it. The guide's three drafts get no new question.
- **Indices.** Holding whatever stands before a field and is equal in all samples would hold a shared branch, and would free indices just when they differ. Instead, an item that contains the position of a field or of a held item is held whole, and so is one that contains that item's position. If it differs between samples, the draft fails. A number that equals such a position by chance is treated alike.

## What remains the author's word

- Samples with one item each can't show that an array has cells, and a shape that is written by hand can still free indices.
- A script's `id` is assumed to be unique.

## A second review

Another model checked these fixes, and settled what was left open. A find counted as a bug if the report said more than was proved.

| Case | Outcome |
|---|---|
| Titles were checked only if the row starts with `tr`. With `<tbody><tr>…`, a debt of 900,000 passed for free titles | Fixed by deleting that condition |
| `sum_at_most` in a list that takes one row, inside a list of all, added only the picked rows. The check looked outwards from the list that owns the field | The shape is refused. The check now starts at the field. With the lists the other way round it was refused already |
| For other tests in such lists, the report said "in all rows". For a picked account without loans it said "debt is absent", with no word of the pick | It says "in 0 to 4 rows", and "absent, in the picked rows" |
| An odd debt is taken for another unit's row, if that is as loose as `<p>{holder}</p>` | Known issue. The author has declared that such a row is a name, which misreads the bank |
| Debts outside the container | Known issue, for the same reason |
| A script in or after a caption, or among titles, keeps a table from being recognised. A list of all then misses it, if another table fits | A bug, since the table is in the declared place. [Fixed later](../closed-containers.md#scripts-among-titles) |
| A draft lists only the nearest id and label | Known issue. The proof is true to the template that its author signs |
| `Total {any}` can't be skipped beside `{debt}` | Known issue. It refuses a template, and proves nothing false |

Refusing every picked field in a list of all was tried first. It also refuses honest shapes, such as all holds of one card, or each account's one balance of a kind, and the generated shapes have such lists.
