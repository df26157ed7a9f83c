# 1998 was after 2027, and 0.3099 at most 0.30

**Found by** a model that tested verdicts.

**How it showed.** `06/30/98` passed `from` 2027. `0.3099` passed `at_most` 0.30 under `1234.56*`.

**Cause.** Every short year got 2000 added, and decimals were cut towards zero.

**Fix.** Short years pass tests only from 1970 to 2049. The check `CutAmounts` holds each bound for both roundings. One more decimal in the slot was the first idea, but its error adds up over ten rows.

**Test.** `meaning.rs` in the tests of shapes.

**Cost.** The years 50 to 69 pass no test. A sum within a unit a row of its cap may be refused.
