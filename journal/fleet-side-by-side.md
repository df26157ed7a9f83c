# Two builds at full size, on the same machines

## The question

How many more proofs a second do 200 one-core notaries make than with 0.6.0, and what is the p99 at the same load, also when the leader's region loses power? [The earlier runs](fleet-at-full-size.md) had different processors, so they can't serve as the baseline. One machine has a sixth of the notaries' cores, none left for borrowers, and no network that takes a share of a notary's core.

A fleet of six notaries comes first. It rehearses the steps, and counts a notary's packets for each proof.
