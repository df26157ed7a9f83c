# Compiling shapes of markup

## The problem

A [unit of markup](../docs/spec/markup.md) must become one automaton of at most 65,536 states that accepts what a plain interpreter does. Every borrower and lender compiles it, so that should take tens of milliseconds. An automaton has no stack and can't look ahead. So whatever it must remember around a row, such as the depth inside a named `div`, copies all of the row's states.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where does a value end? | The prover picks its last byte, and a search for the next constant refuses any other place | Copying up to the tag puts indentation, comments and the next constant into shown values. Stopping at the constant's first character refuses "Welcome, John Q. Public." |
| Which unit is a picked row? | Further picks spell its number | Running all rows side by side fails when they differ only after a field, as cards of figures do |
| Has each unit come once? | An empty value for each, counted in slots | A bit for each doubles the states |
| Must a single row be the only one that fits? | No, so `at_most` must say `take` | Pages repeat the holder's name for narrow screens |
| Classes in any order | Three are remembered, and more are counted | Eight utility classes would need 256 copies of their names |
| An element of another name in a list of all rows | Free | XML statements mix entries with balances |
| The interpreter's tokenizer | `html5gum`, which reports offsets | `html5ever` reports only lines |

## Time to compile

The shape has a name anywhere, and a balance under a heading and two titles. Times are the least of three, in CPU time on a busy machine, where repeats differed by up to half.

| Change, each on top of the last | Inside a named `div` | Without |
|---|--:|--:|
| First version | 46,482 states; 947 ms | 4,496; 179 ms |
| Each state tries only the kinds of bytes that it tells apart; values are minimised first; a quicker hash | 46,482; 408 ms | 4,496; 47 ms |
| Units don't reach into others' ancestors or tables; titles count only under their heading; minimising packs edges into numbers | 18,420; 80 ms | 2,239; 30 ms |
| Titles and headings may hold `<style>` | 20,410; 121 ms | 2,438; 21 ms |

The changes within a line weren't timed apart. We had guessed 18,000 states for the first version, and had forgotten that the name's row was copied into all 60 contexts of the other unit. Kinds for each state can be wrong silently, so a unit test builds readers from all 256 bytes too.

## Real pages

Twenty made-up customers, with names in five scripts and 9 to 430 transactions, were rendered by each program. The shapes sum up to 16 rows, and were written by the compiler's author. All 160 pages passed the interpreter and the readers. The largest of each was proved on one core, without a request or the rest of a proof.

| Program | Page | States | Compiling | Proof | Proving |
|---|--:|--:|--:|--:|--:|
| Django's admin, padded | 204 KB | 19,772 | 87 ms | 1,072 KB | 0.29 s |
| The same, with the first table's shape and its rows added | 205 KB | 20,410 | 121 ms | 900 KB | 0.24 s |
| The same, without the `div` | 205 KB | 2,438 | 21 ms | 836 KB | 0.19 s |
| The same, through minify-html | 160 KB | | 97 ms | Not proved | |
| Django's `json_script` | 234 KB | 1,450 | 36 ms | 915 KB | 0.26 s |
| django-tables2 | 220 KB | 24,185 | 91 ms | 1,090 KB | 0.38 s |
| React, streamed | 244 KB | 14,626 | 72 ms | 1,105 KB | 0.38 s |
| Vue | 56 KB | 17,396 | 61 ms | 778 KB | 0.20 s |
| pandas, XML | 72 KB | 1,455 | 17 ms | 783 KB | 0.17 s |
| pandas, CSV | 17 KB | 179 | 7 ms | 496 KB | 0.08 s |

The minifier drops `</html>` and the `amp;` of `AT&amp;T`.

## Testing

The test of truth doesn't guess picks. It finds every path on which the reader accepts a damaged page, and asks the interpreter about a sample. That found a pick that was ignored inside attributes, and a page cut inside `</html`. It also found four kinds of page that only the reader refused. A last run of 360,000 pages found no difference.

Both sides shared one fault, which only rereading found: a named `<li>` without its end tag seemed to hold its next sibling.

Thirty faults were then put into the compiler, one at a time, with the pinned digests' test left out. Twenty-five were caught. The others let through a shortened id, an empty title, a dropped class of four, an empty element for a constant, and another unit's row as a closer. Each now has a test that catches it.

## What remains

- Rows with optional tags, such as a badge that some customers have, and lists inside rows.
- In markup, an end by a count, and cursors.
- Two nested named `div`s need a lower `nesting`, or they exceed the states.
- Pages in encodings other than UTF-8, if what is held isn't ASCII.
