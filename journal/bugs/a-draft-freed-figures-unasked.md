# A draft freed figures, links and icons without asking

Found by a model that tested drafts on new layouts of markup.

**How it showed.** A loan or an overdraft was `valid` as savings. What told it apart was a colour such as `rgb(0, 128, 0)`, a share of 100.00%, a code beside an account's number, the letters of a reference, an icon's path or a link beside the amount. A subtotal passed for an account's id.

**Cause.** The drafter guessed which figures mean nothing, and wrote a slot for each with no question. Any three numbers were a date, only a lone figure could be a code, and drawings were never read.

**Fix.** What all samples share is constant. Each figure of a text is judged by itself, and is asked about by its value if two customers share one. Every slot and `{any}` of the finished outline must then be granted by an answer: see [the design](../checking-finished-drafts.md). An id gets the pattern that the samples' share.

**Tests.** `crates/draft/tests/drafts/freedoms.rs`.
