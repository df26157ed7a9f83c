# Compiling shapes of JSON pages

## The problem

The [table scan](table-scan.md) proves that an automaton accepts a hidden page, and is only as true as that automaton. Its first readers were written by hand. [A shape](../docs/spec/shapes.md) must compile to readers that accept exactly what a plain interpreter does, within 65,536 states.

## Malformed free parts

`{any}` stands for any JSON value, and checking that takes a stack.

| Option | States for the income example | |
|---|--:|---|
| Count brackets, and trust the bank to write JSON | 9,498 | Accepts `[Warning: timeout]` in a free part, which the interpreter refuses |
| One reader with the stack in its state | Over 200,000 (estimated, for free parts only 4 deep) | Each of about 150 sets of seen keys needs its own copy of the grammar |
| **Read each page twice: by the skeleton, and by the grammar** | 9,498 + 20,657 | States add, and the text doubles |

The third keeps the promise that the readers accept nothing that the interpreter refuses. It also spares the skeleton's reader all checks of commas, escapes, numbers and UTF-8. It has a price:

| One page, without a request or a head | Proof | Proving | Verifying |
|---|--:|--:|--:|
| 3.6 KB, the skeleton alone | 377 KB | 68 ms | 41 ms |
| 3.6 KB, with the grammar | 407 KB | 115 ms | 42 ms |
| 31 KB, the skeleton alone | 553 KB | 160 ms | 53 ms |
| 31 KB, with the grammar | 663 KB | 202 ms | 68 ms |

These are the least of seven runs, on one core of a busy machine, with `zk` at the dev profile's optimisation. The pages are `statement` in `tests/shapes/income.rs`, with 40 and 345 rows. "Alone" drops the reading's last reader. Compiling the example took 0.3 s unoptimised.

**So 32 KB misses the target of 650 KB and 0.2 s, before the request is counted.** The grammar's states also double with each level, which limits nesting to 8, and pages to 1 MiB. A GraphQL answer with two connections nests about 12 deep. Dropping the grammar would lift all three, and make the promise hold only of well-formed pages. That is a choice of what to promise, so it wasn't made for speed. Not tried: letting two readers share one text inside the table scan, and a grammar that refuses lists directly inside lists, whose stacks grow more slowly.

## Smaller choices

- **Escapes.** Every escape of every character would cost six states for each of a key's. A shape's texts get at most six whole spellings instead. A name's own escapes are free, and an id has none.
- **Repeated free keys pass.** Noticing one doubles the states, and it changes no field.
- **Skipped rows use picks.** A row's word may follow its amount, so the reader can't know whether to label that. The prover says so with a pick. A taken row's word is then checked in its slot, and a skipped row's by the automaton.
- **A count needs no new check.** The page's count and a `-1` for each row go into one field, whose total must be zero. Its 64 slots limit the list to 63 rows.
- **`fewer_than` counts in slots,** not in states, which would multiply by the page's size. A page of 100 gets a value for every second row.
- **Values are regular expressions with output,** minimised once before the reader copies them for each set of seen keys. That made "only days that exist" four alternatives.
- **Letters are fixed ranges,** since a reader's digest can't follow Unicode's versions. An emoji passes for a letter, and so does the string `"null"`.

## Testing

Two faults were found by rereading, before any test ran: an empty list in a row reset the count of rows, and a `}` between rows sent the step function round for ever.

Fifteen faults were then put into the compiler, one at a time, with the pinned digests' test left out. Fourteen were caught. The reset of the count survived, because the test of a refused page tried picks only on its last rows. It now tries the first too, and catches that. One longer run compared readers and interpreter on 150 more shapes, each with 400 cases and six choices of picks, and found no difference.

## What remains

- The head, markup, `{json}` inside scripts, XML and CSV. `Body` has one variant.
- `all` across pages by a cursor, lists inside rows, rows that are arrays, and objects that list rows by identifier.
- Proving with new keys ignored, and amendments. The interpreter only names the keys.
- Negative amounts in parentheses, India's groups of two, two-digit years, months' names in other languages, ids with `\/`, and constants with Go's `\u0026`. All are refused.
- An honest borrower takes one row of a list without a sum, even if its fields are shown.
- Joining it to templates and to a proof format, and a review by someone who didn't write it. This crate turns on `serde_json`'s `raw_value`, under which `serde_json::Value` gives the key `$serde_json::private::RawValue` a meaning. Check what parses a page or a template into a `Value` before linking the two.
