# A draft of markup holds what its samples' order happens to share

**Open.** Outlines will replace this drafter, so no fix was tried.

The test bank's `/summary` shuffles its three rows. A test drafted from two such pages and proved a third, and failed 13 times in about 30. The release 0.5.0 gives the same drafts.

- `lead.item` is the narrowest tag that fits the rows up to the one pointed at. If those are all in dollars it becomes `<tr class='usd'>`, and a borrower whose row in euros comes first is refused.
- For some orders the draft also asks `funds.unheld` about the page's title.

Both fail closed. `--free funds.lead,funds.unheld` is the remedy, and the test now gives it: 40 drafts then each read four more shuffled pages.

That drafter has since been [replaced](../drafting-outlines.md).
