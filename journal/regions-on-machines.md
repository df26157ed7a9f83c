# The queue in three regions, on separate machines

## The question

Every figure for the queue across regions comes from `fleet-sim`, which assumes a notary's capacity and has no TCP. One machine can't check it: its link has no slow start, its borrowers take the notaries' cores, and a frozen process still acknowledges packets, where a region that is cut off doesn't.

With TLS 1.3 banks, what does a one-core notary really carry? Do the simulated waits at 80% and through a region's loss hold over the kernel's TCP? Do the five promises hold when a region is cut off, or loses power, at peak?

The smallest fleet that shows this has five replicas, three notaries in each of three regions, and enough cores in each region to make its borrowers' proofs.
