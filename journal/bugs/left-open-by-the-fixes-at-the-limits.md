# Left open by the fixes at the limits

**Found by** two models that tested the last fixes, at 929aa344. Each showed twice on the real programs, beside a control. None has a fix or an expected-failure test yet. [The known issues](../../docs/known-issues.md) list them.

| How it showed | Cause |
|---|---|
| A loan under the map's key `LN-a1370a2bf65e2` was valid as savings, though every sample had a loan | `draft/src/json/headings.rs` finds no shared word if the rest of a code has letters |
| So was a loan under heading rows with the ids 100 and 200 | The same file takes only text with a letter for the bank's words |
| Money out was 500, and truly 535, after the author freed a fee that was "Free", `0.00 dollars` or in a list | `is_figure` allows a unit of five letters, and `is_accounted` looks into no list |
| A valid proof showed a PDF's login. A lone `Q` in a comment or an inline picture is new with 1d1396dd. Fonts that `gs` sets, and an unclosed bracket in a picture, are older | `claims/src/consent/objects.rs` takes those bytes for operators, and doesn't follow `gs` |
| A fast borrower waited 32 s at an idle notary | [One slow borrower takes the exception](one-office-closed-a-notary.md) |

Of 22 new layouts, 2 gave a false `valid` from a draft, and 3 more after the author's key accepted a misleading change. Of 12 new exports, 4 gave a false total, all by the third row.

A lead, only read: a borrower whose clock is over 31 hours off may get `log_unavailable` from a draining notary, where `clock` is right.

## What held

A model also patched a borrower and a notary to falsify one value at a time, against the unchanged programs of 60188bb2. It ran 1,468 sessions with a cheating borrower and 1,595 with a cheating notary, 240 false bounds and sums, and 3,150 flipped bits of a witness. None gave a false proof. Three lies passed once and didn't repeat: two fit a guess of one in 256, and the third was probably in an abandoned session. It tried no coordinated lies, and no cheating notary in a folded or ready session.
