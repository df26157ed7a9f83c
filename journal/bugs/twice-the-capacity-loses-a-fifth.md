# At twice its capacity, a fleet made 81% of its usual proofs (open)

**Found by** us, on virtual machines, for release 0.3.0. [The record of that run](../backlogs.md) has the figures.

**Cause.** Unknown. Each core also served about 34 refusals a second, and those may be the whole loss. We didn't profile it.

**Fix.** None was aimed at it. The longest retry hint has since grown from 12 s to 20 s, and we haven't measured a fleet of machines again.

**Test.** `known_issue_three_times_the_capacity_costs_over_a_twentieth_of_the_goodput` shows such a loss in `fleet-sim`, where greetings are its cause.
