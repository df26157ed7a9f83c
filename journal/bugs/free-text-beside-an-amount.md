# Free text hid an amount's sign or meaning

**Found by** a model that tested verdicts, and one that followed public reports.

**How it showed.** `-kr 9.000,00`, `11:30 - $9,000.00` and `Checking 6611 overdrawn by: $90,000.00` were valid as funds.

**Cause.** A colon or a small letter was taken to part free text from an amount, and a date's `*` wasn't seen as free.

**Fix.** An amount's text can't have a hidden hole that takes words. `{any digits}` and `{any word}` give what varies its form.

**Test.** `markup/amounts.rs` in the tests of shapes.

**Cost.** A nickname in an amount's own text must be shown or held.
