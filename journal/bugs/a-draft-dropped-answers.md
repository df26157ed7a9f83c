# A draft dropped answers, or gave them to other rows

Found by models that tested drafts on new layouts of markup, and a lender's work at a bank.

| How it showed | Cause | Fix |
|---|---|---|
| Rows after a `--later` heading counted | In a section, `later` meant `uncounted` | Such a row or section ends the outermost list, and only uncounted rows may follow |
| The row above "Overdrawn" counted | A note was taken for a heading | The draft asks which rows it speaks of |
| `--personal 'Main Street'` freed its whole heading | Only the place was passed on | The slot replaces just those words |
| A row "Total" counted despite `funds.total` | The words were added only to a bare `{text}` | They join every text slot of the row |
| A harmless badge was refused in one order of the samples | An optional element was asked about by its first example | Its texts have their own questions, and the samples are sorted |
| One customer's note entered the template | It stood in an example that was never asked | The finished outline's words are checked against the samples and the answers |

The finished outline is now read with the interpreter, and the draft fails if a sample's ruled-out row can be taken.

**Tests.** `crates/draft/tests/drafts/rulings.rs`, and the two seeded tests in `properties.rs` beside it.
