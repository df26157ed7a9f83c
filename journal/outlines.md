# Outlines: accounting for a whole page of HTML or XML

## The problem

A [shape of markup](markup-shapes.md) names a few rows and leaves the rest of the page free. Three rounds of false verdicts each came from the free rest: a subheading, a footer's currency, a total, a loan in other markup. Each fix was another reader for another context, 6,000 lines in all, and each new layout fooled them again. Their tokenizer also took `<svg><style/></svg>` for the start of raw text, and so passed over a table of loans.

An [outline](../docs/spec/outlines.md) turns that round: the page is constant but for what its author frees. This file records the language, its reader and its edits. [Another](outlines-in-templates.md) says how templates came to use them, and has later figures.

## Choices

**A module of `shape`, not a crate.** The plan was a crate. But a body of a shape gets heads, links, `like`, lists, picking, claims, sentences and the veil through about 15 lines of hooks. A crate would have needed most of `shape`'s private types made public, and a trait for bodies with one other user. The module uses nothing of `markup` but its character references, through `Escapes`.

**Markers in braces, in the page's own text.** A tree in JSON is easier to parse and can't be read beside a page. Made-up elements such as `<bn:rows>` would be moved by any HTML formatter. With braces, one cutter reads pages, outlines and edits: holes are masked by bytes of the same length first.

**Default slots are written out as `{any}`.** If they were implied, nobody could see from an outline what is free. Written out, the same rule checks an author's outline and a cheater's edit. The free attributes are a list of those allowed. A list of those held would have freed `placeholder`, `rowspan`, `srcdoc` and a custom element's `currency`.

**`{also}` came last.** Without it, a second sample whose `<body>` has another class could only be folded in by copying the whole body into a choice. Optional attributes, as in `selected?`, were dropped on paper: leaving one out can change how its neighbours are cut.

**Own lexers, not `html5gum`.** It gives spans and fits the WebAssembly module. But it has no tree, so it knows no more of SVG than the old tokenizer did, and a reader needs comments and scripts as automata anyway. Two definitions of one boundary were the cause of the old bug. Now four small step functions cut pages in the clear, and are explored into the reader's tables.

**Tame content, not a tree builder.** Where raw text starts depends on SVG, on `select` in older browsers, on `<template><col>`, and on whether scripts run. Instead of following all that, those elements' content may have `<` only where a tag starts. Any parser is then in step at the end tag, whichever mode it was in. `html5ever` agrees with scripts on and off: on 800,000 generated pages of traps, 480,000 fillings of default slots and 400,000 of skips, of which it is asked about those that we accept.

**Picks only where labels differ.** A reader is deterministic, but whether an amount is a deposit's may show only in a later cell. The old readers pick every row's start and every value's end, so 64 rows of three fields would pass the limit of 255 picks. Here the subset construction gives a pick a meaning only where its threads disagree on a label. The income below needs 6 picks for 6 rows. Three labels at one byte are an error, which no test has met.

**The test for two matches is asymmetric.** Rows that aren't taken keep their fields' meanings, and a disagreement counts only if one side claims the byte. So `{text but Total}` and a word's `take` need no complement of an automaton. A list that takes one row is tested as if it took any number. Otherwise the match in which the only row is a total would have no taken row, and be missed.

**One search for reading and aligning.** Dijkstra's algorithm over (place in the outline, token of the page) is the interpreter when it has no repairs, and the aligner when it has. The interpreter works on cut tokens and the reader on bytes, so each checks the other's tokenizing. They share the graph and the holes' tables.

**Every edit is optional, and texts can't meet.** An edit only adds ways to the graph, so places keep their numbers and edits can overlap. An added text beside a constant one could join it as a minus, so the automaton has no way from a text to a text.

## Figures

`examples/outline.rs` makes a page of 175 KB: 150 links, 40 cards, 120 transactions and 30 scripts. Times are the least of nine runs, in the `quick` profile, on one thread of a shared AMD EPYC **at a load of about 65 on 32 cores**, so they vary by a third.

| | States | Proof | Proving | Verifying |
|---|--:|--:|--:|--:|
| One script of 175 KB, for the floor | 65 | 741 KB | 0.24 s | 38 ms |
| One row, and a shown name | 27,529 | 867 KB | 0.40 s | 73 ms |
| Up to 16 rows of four fields, with ids of up to 16 bytes | 26,972 | 995 KB | 0.42 s | 87 ms |
| The same, with ids of the default width | 26,972 | **1,031 KB** | **0.51 s** | 71 ms |
| The same, with the menu skipped | 15,861 | 1,013 KB | 0.35 s | 64 ms |

**The target was 1 MB and 0.5 s, and the income with default widths misses the size by 3%.** With all threads it proved in 0.39 s. The outline costs about 120 KB over the floor, and each further row 11 KB, which is room for its values. The aim of 0.6 MB is below the floor, so it needs a cheaper scan and not a smaller outline.

Before proving, parsing with the test for two matches takes 35 to 110 ms, compiling 55 to 110 ms, and picking 40 to 60 ms. Finding 20 edits takes 60 to 210 ms, and applying them 15 to 30 ms. Nothing was timed in a browser.

**Real files.** We drafted 1,865 HTML files of up to 300 KB that were on the build machine, mostly programs' manuals, with no lists or skips, and read each with its own outline.

| | Files |
|---|--:|
| Read by the interpreter and the reader | 1,739 |
| More than 65,536 states; the smallest had 51 KB | 117 |
| An outline of more than 256 KiB | 6 |
| Refused: tags in a `textarea`, an `<iframe/>` that never ends, and an XML file that was taken for HTML | 3 |

States are the limit to watch. Six of the seven for each tag or text are for a comment that might follow it. No bank's page was measured, and no share of honest customers.

**Insertions.** With `OUTLINE_EFFORT=190`, the property test made 11,400 layouts, and used the nine in ten or more that pass the test for two matches. It put four kinds of element at every gap of a page, and two words at every gap outside slots. No compiled reader accepted one, with any picks. CI runs 60 layouts. Breaking 17 rules on purpose, in three batches, made their tests fail.

## What went wrong

- The draft trimmed a no-break space as white space. Generated pages never showed it, and 16 of the real files did.
- The aligner first added a short row whole, since that was cheaper than two edits in it. The row then had no fields, and its text was disclosed. An element that could be a row now costs more to add. Weighting all additions was rejected on paper: a long banner would be swapped in for a short neighbour.
- An addition was whole if its outermost element was. But `<p><s></p>` strikes out the rest of a page, so it must now be whole at every depth.
- Beside a list of all, only additions and omitted lists were kept from amendments. But swapping `class="paid"` for `class="loan"` in a row without fields also adds a debt whose amount stays hidden.
- A failed alignment pointed at the page's end, since additions get past anything. It now points to the furthest line of the outline.
- The property test for inserted words failed once in 600 layouts, and was wrong: the word lay in the text slot of another branch. Slots now have an element of their own there.
