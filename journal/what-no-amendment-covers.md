# What no amendment covers

## The problem

An amendment holds for every later borrower, and each borrower chooses how their page is aligned with the outline. Models that wrote new layouts got [five kinds of false `valid`](bugs/amendment-chose-what-counts.md) from one honest press. [The earlier rule](headings-and-totals.md) had tried to tell a row's own edits from headings.

## Options

| Option | Outcome |
|---|---|
| A better aligner, which matches a new cell with its new title | Rejected on paper. A cheater doesn't use our aligner |
| Refuse an addition only if a field's reader accepts its text | Rejected on paper. An overdrawn balance with another class fits no reader, and the limit beside it does |
| No proof for such a page | Rejected. The lender wouldn't learn that the bank has changed |
| **No amendment in or between rows with fields, or beside a lookalike** | Chosen. It needs no new reader, so it holds for stored proofs and signed amendments |

A lookalike is sought among an element's siblings, outwards, until a label that the edit lacks. Our first rule took any sibling with the same tag. That refused "Closed today" above `<p>{funds}</p>`, though no figure had come. So a figure's place now ends the search unless the edit has a figure too.

`template revise` no longer writes rows that don't count, since no amendment accepts one. That took a third of its folding away.

## What remains

An officer can still accept a footer that says "These are amounts that you owe", and an author a misleading heading. Both see those words. A new key with a text is `open` beside a list of JSON that takes `one` or `some`, though its hidden value may say what the whole list is. We first left it `open` in the rows too, and left titles and labels to the keys' holders. [Both gave a false `valid`](bugs/amendment-moved-a-label-or-hid-a-kind.md).
