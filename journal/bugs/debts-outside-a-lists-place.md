# A list of all misses debts outside its place (open)

**Found by** models that reviewed [closed containers](../closed-containers.md).

**How it shows.** One container fits the template, a debt of 900,000 stands elsewhere, and a limit on debts is met.

**Cause.** All is free outside the declared place. A second table counts as outside if a table opens among its caption and titles, or a heading does while the shape names any, since readers follow one text at a time.

## Fixes that were weighed

None was built, so the costs are reasoned and not measured.

| Case | Option | Why not |
|---|---|---|
| A heading or table among titles | Refuse the page while the titles could still fit | Every empty first cell could. That refuses pages that are laid out as `<table><tr><td><table>` or `<table><tr><td><h2>`, which both prove today. The interpreter would also need a matcher of prefixes |
| | Refuse only after a whole title | It misses `<caption><h3>Loans</h3>`, the likeliest case |
| | Follow the heading and the titles at once | Sound for headings, and the one to try. It copies a heading's states at each space of the titles, and does nothing for tables |
| | Demand that the list names a heading too | The same table goes unread, now by the template's word |
| A debt outside the container | Refuse a row that fits anywhere else | Savings often have the same row as loans. A debt in other markup would still be missed |
| An odd debt that fits `<em>{holder}</em>` | Refuse a loose row in the container | The honest page, with the name there, needs the same template. The debt passes only if that row is the container's only one of its kind, and the name is then the debt's text |

## The review of scripts among titles

A model that wrote none of that change tested it. Reader and interpreter agreed on 1,000 pages with whole and broken scripts among the titles, and a script that another unit picks hides no table. It also saw these:

- A second table is missed if its title differs at all: `Sum <i>*</i>`, text in `noscript`, or a script or comment inside a word.
- Beside a list of all, picked units pass scripts too, so `Savings<textarea>loan</textarea>` fits the caption `Savings`, as the specification says.
- A row that isn't a `tr` can't be picked after the last title's text, since the reader ends the titles at a pick. The interpreter accepts it, so an honest borrower fails late. This needs no script.

**Tests.** The `known_issue_` tests in `captions.rs` and `containers.rs`, under `crates/shape/tests/shapes/markup/`.
