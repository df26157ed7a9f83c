# Compiling shapes of JSON pages

## The problem

The [table scan](table-scan.md) proves that an automaton accepts a hidden page, and is only as true as that automaton. Its first readers were written by hand. [A shape](../docs/spec/shapes.md) must compile to readers that accept exactly what a plain interpreter does, within 65,536 states.

## Malformed free parts

`{any}` stands for any JSON value, and checking that takes a stack.

| Option | States for the income example | |
|---|--:|---|
| **Count brackets, and trust the bank to write JSON** | 9,498 | Accepts `[Warning: timeout]` in a free part, which the interpreter refuses |
| One reader with the stack in its state | Over 200,000 (estimated, for free parts only 4 deep) | Each of about 150 sets of seen keys needs its own copy of the grammar |
| Read each page twice: by the skeleton, and by the grammar | 9,498 + 20,657 | States add, and the text doubles |

The third was built first (it is in 7a4a30c6). It keeps the promise that the readers accept nothing that the interpreter refuses. It also spares the skeleton's reader all checks of commas, escapes, numbers and UTF-8. It has a price:

| One page, without a request or a head | Proof | Proving | Verifying |
|---|--:|--:|--:|
| 3.6 KB, the skeleton alone | 377 KB | 68 ms | 41 ms |
| 3.6 KB, with the grammar | 407 KB | 115 ms | 42 ms |
| 31 KB, the skeleton alone | 553 KB | 160 ms | 53 ms |
| 31 KB, with the grammar | 663 KB | 202 ms | 68 ms |

These are the least of seven runs, on one core of a busy machine, with `zk` at the dev profile's optimisation. The pages are `statement` in `tests/shapes/income.rs`, with 40 and 345 rows. "Alone" drops the reading's last reader. Compiling the example took 0.3 s unoptimised.

**So 32 KB misses the target of 650 KB and 0.2 s, before the request is counted.** The grammar's states also double with each level, which limits nesting to 8, and pages to 1 MiB. A GraphQL answer with two connections nests about 12 deep.

**So we dropped the grammar.** Refusing an honest page is a fault too, and `valid` already assumes that the bank writes well-formed pages. The one reader now checks the grammar outside free parts, and the specification says exactly which malformed pages it accepts. Pages nest 64 deep and have 2 MiB. Limiting free parts to JSON's alphabet would cost no states, but would promise nothing that we can state.

## Keys in any order

The first reader kept the set of seen keys in its state, so each held key doubled all that was inside its object. That was the reason for nearly every refusal of an honest page: 8 held keys, six spellings of a text, shallow nesting, no lists in rows. With 32 levels of brackets, the example's 150 sets alone would need 14,000 more states (estimated).

Slots already commit positions. So an object's `{` and each held key now give an empty value, and a new check, `Follows`, proves that they alternate. States grow with the skeleton's length. A mark commits about 26 bits, or 4 KB for the example's 85 (estimated). The checks themselves measure 1 KB.

| 32 KB, without a request | States | Compiling | Proof | Proving | Verifying |
|---|--:|--:|--:|--:|--:|
| Sets of keys and the grammar, without a head (from above) | 30,155 | 0.3 s unoptimised | 663 KB | 202 ms | 68 ms |
| **Marks, with a head of 800 bytes, every escape and 64 levels** | 1,117 + 426 | 9 ms | 580 KB | 87 ms | 20 ms |
| The same with 60 more keys in a row | 4,527 + 426 | 17 ms | 594 KB | 86 ms | 21 ms |

The last two rows are from `examples/income.rs`: the least of nine runs on one core at a load of 55 to 75, at optimisation level 3. The first row's times are from level 2, so only its states and bytes compare exactly. In Node, a bare module built for size compiles these shapes in 13 and 26 ms, and takes about 40 ms the first time.

## Heads

| Option | |
|---|---|
| Disclose the public headers in place | Their offsets give away the lengths of cookies and of a header that is a field |
| Build each head's reader from its public headers | Every page needs its own copies of the names' automaton |
| **Copy them into slots, and show those** | One reader for all pages. The room is sized by what is stated |

A name is known only at its colon, so the colon writes its index. The reader passes over `Set-Cookie` too, and [a reader's time depends on its text](../docs/spec/table-scan.md#zero-knowledge). We haven't measured what that could tell someone who times the prover.

## Escapes in ids

A slot has a byte for each of the page's, so `a\/1` and `a/1` differed. That broke links between a header and JSON, and cursors, which JSON and URLs escape differently.

| Option | Bits for an id of 48 bytes (estimated) | |
|---|--:|---|
| Compare spellings | 0 | One account could count twice, and cursors can't be tied |
| Shift each byte that counts into a register | 1,500 | Quadratic: 10,000 for a cursor of 128 |
| Compare checksums | 400 | Sound for "distinct", but not for "same" |
| **Close the gaps in log₂ stages** | 672 | The stages' controls are parities, which cost nothing |

With 16 rows, `distinct` now takes 19 KB and about 20 ms of the figures above. A shorter `longest` cuts that in proportion.

## Smaller choices

- **Words are tested by the reader.** That allows every escape and both forms of accents, and a row's hidden word needs no room. The check `OneOf` is gone.
- **Skipped rows use picks.** A row's word may follow its amount, so the reader can't know whether to label that. Skipped rows have no limit and so no marks, but they hold only one key.
- **Rows are counted with empty values,** on the byte after each. Adding a `-1` for each row needed no new check, but limited a list to 63 rows and took three bytes that a row such as `[1,2]` doesn't have.
- **A month is one digit up to 12, and the last one written counts.** Two decimal digits needed two letters that settle the month, which "červen" and "červenec" lack.
- **`take: one`** exists because accounts often list several kinds of balance, with no id of their own to be distinct by.
- **Letters are fixed ranges,** since a reader's digest can't follow Unicode's versions. An emoji passes for a letter, and so does the string `"null"`.
- **`serde_json`'s `raw_value` is off.** It would give the key `$serde_json::private::RawValue` a meaning in every `Value` of the verifier. The interpreter splits values by the stream parser's offsets instead.

## Testing

Rereading found two cases in which the readers accepted more than the interpreter: rows without fields weren't counted, and a cursor in a list wasn't tied to its page. Tests found that an interim response with a header was refused.

Seventeen faults were then put into the new rules and the compiler, one at a time, with the pinned digests' tests left out. Eleven were caught. One was in a check that the field's room makes anyway, so that is gone. The other five got tests. One of those showed that the comparison said nothing about malformed heads, since the stated headers were wrong for them anyway. A longer run compared readers and interpreter on 303 more shapes, each with 400 cases and six choices of picks, and found no difference.

## What remains

- A cursor that is the last row's id. JSONP whose name varies.
- JSON that isn't UTF-8, and amounts with an exponent. Both are refused.
- Escaped digits in amounts and dates, and in `{json}` a held quote as `\u0022` or a cursor of `""`. The interpreter accepts these and the readers don't, so the prover's error has no place.
- Picks in nested lists are greedy, and can miss a choice that exists.
- A review of `Follows`, `Counted` and gaps by someone who didn't write them.
