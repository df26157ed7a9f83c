# A draft freed outer ids and labels unasked (partly open)

**Found by** a model that reviewed closed containers.

**How it showed.** Savings stood in `<section id=savings><table id=sums>`, and loans in a section with another id. The draft asked only about `sums`, so its template took a loan for savings. XML's outer elements went unasked too.

**Cause.** The draft listed only the nearest named ancestor, and the nearest `legend`, `summary` or `figcaption`.

**Fix.** It asks about each, as `inside`, `inside2`, `legend`, `legend2` and so on outwards. Asking only where the samples' rows differ would save questions, but samples often have no loans.

No shape can hold a legend. If one tells a sample's rows apart, `--free rest` now fails with advice, and the author must free it by name. At a terminal, `free` does that for all that is listed, so the draft also warns. Refusing even that was rejected, since a held id may say the same.

**A review** by another model, with the command on its own pages, found and fixed these:

| Seen | Now |
|---|---|
| XML's `<group type="loans">` was shown as `<group>`, so a loan counted though the author held all that was asked | Each attribute of an XML ancestor is a question, such as `funds.inside2.type`. Holding all shared ones with the tag was rejected, since customers may share a date by chance |
| If no second customer had such a row, a held id wrote the first one's number into the template, even under `--omit rest` | Such an id, heading, caption or title needs `--keep` |
| One customer's further wrapper shifted every level, so none could be held | The same tag is sought at any level |
| `<section id='savings-{any}'>` was offered, and the parser then refused its hole | Only a tag that is shared whole is offered |
| A later request's advice named `funds.legend`, without its `2:` | It gives the full name |

**Still open,** each with a `known_issue_` test:

- **Holding a legend.** Reading it as a heading would be unsound: a `figcaption` may follow its table, and would then label the next one. It needs a new key that is tied to the parent, in the reader and the interpreter. That was not built.
- **A loan in a further element inside a held one counts,** as in `<accounts><loans>`, since `inside` means at any depth. Yet the question lists `<loans>` under other rows, as if holding `<accounts>` kept it out.
- **Outer classes and earlier headings** go unasked. An author can write a class into `inside`, and asking about each wrapper's would bury the questions that matter. A shape knows only the last heading.

**Tests.** `crates/draft/tests/drafts/surroundings.rs`.

That drafter has since been [replaced](../drafting-outlines.md).
