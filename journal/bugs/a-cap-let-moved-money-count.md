# A cap beside a floor let moved money count twice

**Found by** a model that tested [the verifier's rule on moved money](only-a-draft-guarded-a-claim.md).

**How it showed.** With `at_least` 5,000 and `at_most` 10,000,000, the same 6,000 counted in two requests, and nobody was asked. A floor that was an input from 0 passed `template draft`, `check` and `fill`, and its proof was then refused.

**Cause.** The rule took any amount with a cap for a debt. It also read an input without a value as the least of its range.

**Fix.** A floor counts whatever stands beside it, and an input counts as a floor whatever its value.

**Test.** `an_amount_can_be_moved_whatever_a_proof_says_of_it`, since [the rule has grown](four-exemptions-let-a-false-claim-pass.md).
