# A draft holds what no sample shows to vary

**The problem.** After drafts began to [check their result](a-draft-checks-its-result.md), 1,000
[generated banks](generated-banks.md) still gave 16 false verdicts. Most came from a kind of row that no sample had, which
no check of the samples can see. And 195 of 700 banks got no template at all, mostly because no shape could name their
sections.

**Options.**

| Option | Why not, or what came of it |
|---|---|
| Ask about more of the page | Tried before, for XML's outer elements. Scripts stopped at new questions, and `--free rest` freed them anyway |
| Hold the whole place always | It would silently drop rows under "Savings" if the author pointed under "Checking". Not built |
| Hold each part that costs the samples no row | Chosen. The draft tries one part at a time, and keeps it if the interpreter offers the same rows |

The parts are the heading, caption, columns, labels, near ancestors and depth, and under a limit the tags before other
amounts. Attributes are listed, and free cells are closed to tags. Each can be freed by name.

**Labels.** One key serves for a legend, a styled `div`, a subheading and a sibling in XML. We first let a label stand at
any level of the named ancestors, and remembered which. That copied the reader's states for each level: one bank needed
61,387 for its first reader, and got no template. A label now names the ancestor that it stands in, and that bank fits.

**Results,** by `layouts --no-readers`:

| Code | Seeds | Refused drafts | False verdicts | Honest borrowers who can prove |
|---|---|---|---|---|
| Before | 1000 to 1699 | 195 | 7 | 3,518 of 4,978 (71%) |
| With labels, sections of CSV and listed attributes | 1000 to 1299 | 42 | 0 | 1,830 of 2,156 (85%) |
| With cheaper labels, and the question about other signs | 1000 to 1399 | 21 | 0 | 2,684 of 2,870 (94%) |
| With depths and other amounts, on fresh seeds | 50000 to 50999 | 45 | 2 | 6,612 of 6,976 (94.8%) |
| With totals asked about, and stricter titles | 60000 to 60249 | 15 | 0 | 1,730 of 1,853 (93.4%) |

Both false verdicts were [one bank's total](bugs/draft-took-a-total-for-an-account.md). We didn't repeat the run after that
fix, and never ran 10,000 banks.

Those who are still refused mostly ask for a limit on debts. The bank omits the section of a customer who has none, or the
shape needs more states than a proof has, or a CSV file needs two limits.

**What it costs.**

- A bank that renames a heading, wraps its table in another `div`, or adds a badge now refuses borrowers until the template
  is drafted again. A new attribute needs an amendment.
- Readers grow: one label took a table's from 33,473 states to 45,503. `depth` scans the pages once more, so HTML may have
  1.3 MiB and not 2. We didn't time proofs.
- If a proof has no room for a part, the draft leaves it free and warns. That fails open, and is the price of writing a
  template at all.
- A draft of HTML takes about 2 s of one core, and took 12 s near the limit of states.
