# Making `changed` cost a lender seconds

## The problem

Under [closed JSON](closed-json.md) and [outlines](outlines.md), most early borrowers get `changed`. In 0.5.0 each such proof needed the template's offline key, a JSON pointer copied from an error, and luck: the proof expired after a day, and on the lender's page a second amendment replaced the first. A new header or a renewed certificate gave no amendable proof at all.

## Choices

**One kind of change.** Edits, headers and servers' keys are all a place and a name, as JSON's changes were. So the amendment's file is that of 0.5.0, and stored ones need no second reader. The first plan was a tagged list in a new format.

**Who names the online key.**

| Option | Outcome |
|---|---|
| The template | Changing the key would change the hash, and so strand every waiting proof |
| A certificate from the offline key, in each amendment | It can't be taken back without a list of revocations |
| **The lender's own settings** | Chosen. Amendments never leave the lender, so nobody else needs to know |

**One file for each change.** A single signed list would need a lock between officers, and can't have two signers. Signed withdrawals would need an order, and a clock. Removing a file needs neither. The cost is that whoever kept a copy can put it back, and that is someone with access to the lender's folder.

**The service holds no key.** It has no login, so a key of its own would let anyone who can post a proof accept that proof's changes. A token beside the key would be a second secret. Posting signed amendments would need a library in every language, and would let a withdrawn one be replayed. So the officer's request brings the key itself.

**The lender's page keeps amendments, and never the key.** In Chromium every page that is opened from disk shares one storage, a borrower's attachment included. Amendments can lie there, since they are signed. The time of arrival can't, so it is a field of the form, which the page fills in for the present visit.

**Patterns are matched as text.** Parsing a pattern as an outline would have been exact, but `{text}` can't leave its token either way, and the matcher is 40 lines. Whether an edit may be amended at all is judged on the proof's own edit, so `{text}` can't let a figure in beside a list of all.

**A header is a change only if that helps.** The prover names unknown headers, and tries the test for caches again. If a report such as `X-Cache: HIT` remains, it admits that as before and names nothing.

**A key that isn't pinned no longer stops the prover.** The pin protects the lender and not the borrower, whose browser would send the login to any valid certificate. The verifier finds this change itself, and a proof that states it is malformed.

**A change is shown with the fields beside it.** The first screens gave the nearest text that has a word, so `Savings` swapped for `Savings, USD` had no context at all, though the tested amount came next. That is the one neighbour that matters.

**A report has `changes` beside `ignored`.** Putting a sentence into `ignored` was the first try. It broke programs that pass that list to `Amendment::sign`, and had no room for a server's key.

**The buttons of a review don't stick to the window's edge if it has changes.** A screenshot at a phone's size showed Share lying over the only edit, while every test that read the page's text passed.

Eight guards were broken on purpose in one build, and each test in `proof/src/tests/shaped/amendments.rs` then failed. Against nginx, a bank that gained `Via` and one that renewed a wildcard certificate each gave a valid proof after one amendment.

## Not done

- The command and the service keep no proofs, so their caller verifies waiting ones again.
- `template revise` writes `{value}` for a text or a number, which in a template also takes `true`, `false` and `null`. It says so before it asks.
- The Python and Kotlin packages list changes and take amendments, but sign none.
- Listing accepted edits applies each to its outline anew. That was never timed with many edits of a large outline.
- An officer could accept a new heading above a list. [That now takes the template's key](headings-and-totals.md).
