# Outlines in templates, and freezing version 3

## The problem

[Outlines](outlines.md) could be read, edited and proved, but no template could have one. So every template of HTML or XML was still open, and a lender needed a flag that accepts known false verdicts.

## How a proof holds its edits

| Option | Outcome |
|---|---|
| A list of edits in format 7's claim, as first planned | Not built. Format 7 would need its own layout, and each of eight callers that read a page (peeking, picking, trials, errors) would have to align it first |
| **An edit is a new name, as a change of closed JSON is** | Chosen. The claim, its binding, `changed`, amendments and trials needed no new case |

The interpreter aligns a page whenever it doesn't fit, and reports the edits as it reports a new key. A row with an edit offers the wider edit as a name of its own, so the rule that prefers rows without new names also keeps taken rows clear of edits. That replaced the aligner's own search for which rows to take.

The price is an alignment each time that the original outline reads a changed page, which is twice in a usual proof.

## Honest pages that had no proof

**A reworded text may keep its holes.** The first idea was to let a swap keep any hole. But `Hello {text}` could then become `A{text}`, which fits "Accounts frozen" and shows nothing: the mask that edits forbid. So only holes that can't hide a word may stay. The test for two matches does the rest: `-{funds}` and `Dr {holder}` each give some page two values, and are refused. It misses `90,{debt}` if the field's spelling has no commas, so a digit beside a figure is refused by a rule of its own.

Where the name starts in "Good evening, Ada de Marsh" is a guess. The prover prefers a value with a capital and no punctuation, and then the one that keeps most of the old constants beside it. A wrong guess gives an odd edit, which the lender reads.

**A script's JSON runs JSON's own reader.** Turning its picks into choices between labels, as the rest of an outline has, would have meant a second compiler for JSON. Instead the test for two matches shows that a page has one span of JSON, and the reader hands labels and picks to JSON's automaton there. Other threads survive only until its first label or pick. That can refuse an honest page, if another optional script starts exactly like the data, and accepts no further page.

**A link's cursor** is a slot that the prover reads. It isn't proved, so it serves only lists that take some.

A model that wrote the drafter found no page without a proof on five real applications. On generated ones it found that an amount in millions with `&nbsp;` passed 30 bytes, which is mended.

## What an independent test found

A model that had written none of this ran real proofs against a bank of its own, and got harmful pages to `valid` in five ways.

| Find | Mend |
|---|---|
| Only a row's link said `/loan/`, and links were default slots | Links, handlers, names and hidden values are constant near a field, as `id` was |
| An accepted subheading let the rows under it count | An addition between rows bars later rows, unless its name has `taken` |
| An honest customer's new section was offered as a swap of the heading that counts | The aligner prefers a heading that doesn't, and the other gets a caution. An officer can still accept it |
| Under a limit, a new heading over an unread list of amounts could be accepted | Nothing that leads up to such a list can be amended |
| `template revise` wrote an edit of rows that don't count into those that do, and a pattern as `{text}` | Such an edit becomes a kind without fields, and patterns are left out |

It also found that a lone account was taken for a total with another name. The test for that showed a worse fault: under `some`, dropping a small table and adding it again was cheaper than one added row, so the customer had no proof. Both now cost more.

## Size and time

`examples/outline.rs`, 175 KB, up to 16 rows of four fields with default widths. Times are the least of nine runs on six shared cores, at a load of 150 on the machine's 32, and vary by a third.

| Change | Proof | Finding 20 edits | Refusing a page whose name has moved |
|---|--:|--:|--:|
| Before | 1,031 KB | 216 ms | 484 ms |
| Room for references only where a spelling can have them | **975 KB** | | |
| One loop through a script's bytes, a quicker hash, and a look at a tag's first bytes | | **79 ms** | **146 ms** |

A wrong guess: the 255 spare picks looked like the waste, and by count are 2 KB. The room was: every value had 24 bytes for escapes, and an amount's adder grows with the square of its width.

Proving took 0.44 s. Parsing adds 50 ms, compiling 110 ms and each of about five readings 15 ms, so the whole is about 0.7 s. A prover with edits compiled its reader twice and tested for two matches four times, and now does so once and twice.

## Freezing version 3

| Option | Lines | Outcome |
|---|--:|---|
| Copy `shape`, `template` and `claims::shaped` into `old`, as planned | About 10,000 more, by count | Not built. No live code would test an edition, but every correction of a verdict would be made twice |
| **A frozen crate for markup and CSV alone, behind one trait** | About 300 more | Chosen |

A template that is parsed for a prover gets no function that leads there, so the linker drops it. The cost is that `shape` shows its insides to that crate, and that about 30 tests of an edition remain in code that all formats share, such as the century of a short year.

## Not built

- A list of all ends only by `fewer_than`, on one page, and that counts the rows of all its places together. It left 1.2% of generated customers without a proof under a limit.
- A page has no proof if a field moves into another element, or an added element is malformed.
- A script's JSON can't be followed by free code, and a page can have only one.
- XML in Shift_JIS and its kin is refused.
