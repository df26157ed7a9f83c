# Closed CSV

## The problem

Version 3 read CSV by a reader of its own, of 960 lines. It left the lines before the titles free, and guessed from a line's cells whether it was a row or the heading of another section. A footer such as "Amounts in JPY", or a column of liens that had always been blank, went unseen. Version 4 must account for every line and cell, and give `changed` for anything new.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Tighten the old reader | It rests on 1,200 lines of the markup reader, which are to be frozen. And `changed` would need a third kind of change, with its own consent, amendments and drafting |
| A second cutter for [outlines](outlines.md), with a line as a tag and its cells as attributes | A cell may be quoted in one row and bare in the next. An optional quote on each side would read the bare `1,234.56` as one cell, so every token would need alternatives, in the aligner and the writer too |
| **Turn the file into XML byte by byte, in front of the outline** | Chosen. One step function serves the interpreter and the reader, whose states are pairs. Edits, consent, amendments and the test for two matches are the outline's, unchanged |

## What made it awkward

A byte has one label and one pick, and its markup may want two.

- **A closing quote looks like the first of two.** A value must end or go on at that byte. We feed the table a space, which is free after a text, so an inner quote gains a space before it. The old reader wrote a filler there, which shown values then had to carry.
- **A line's first byte may both count its row and start a value.** The count waits for a byte with no label, and its pick moves to the line break before. Counting at the line's end was rejected on paper: a last line with no break, whose last cell is a field, has only the file's end for both labels.
- **`<` can't become `&lt;`,** which is four labels. It becomes a control character that only `{text}` takes.

One bug got past our tests, and generated layouts found it: the prover picked the CR of a CRLF, since that byte also ends the row's last value.

The table is compared with the `csv` crate's cells on mutated files, and the reader with the interpreter under every set of picks.
