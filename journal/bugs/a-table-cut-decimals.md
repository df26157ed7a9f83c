# A table cut decimals

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** 3475.8599999999997 became 3475.85 and refused its borrower. 900.125 dinars became 900.12.

**Cause.** Tables used the rule for bounds, which cuts, and every number of JSON got two decimals.

**Fix.** A number with 12 or more digits that lies within a fiftieth of a unit is rounded. Any other further decimal refuses the proof, and the draft counts the samples' decimals.

**Test.** `real_decimals_are_never_cut`.
