# Callers ask the other seats who leads

**The problem.** Only receipts are signed by a quorum. A refusal, a count or the time was the word of whichever replica claimed to lead in the latest term. So [a stolen key](bugs/false-leader-was-believed.md) could fail every session without touching Raft, while the honest log ran on.

## The design

A replica is *outvoted* if a majority of seats say that they follow another or nobody, and none but itself says otherwise. Silent, recovering and old replicas have no say. A caller asks:

- before it uses an answer that has no receipt, except the answer to a load report;
- when two seats claim to lead at once, which also ends a liar's stalling within one round of polls, 5 s;
- before it returns to a replica that was outvoted.

A refusal that came through a follower is sent again through the other seats, and counts once a second one repeats it, or none has had an answer for 2 s.

## What else was considered

- **Believing a leader only once a second seat confirms it** adds a round trip to every failover, and stops a caller that can reach only the leader. Under the rule above, failures alone never turn an honest leader away, and no receipt waits.
- **Comparing terms** fails since the thief can claim the true leader's, and two honest leaders can share one.
- **Asking followers for their leader's status** needs no new request, but a busy leader would look like an absent one.
- **Refusals signed by a quorum** would also bind a true leader, which could then simply stay silent.

## Cost

An answer without a receipt takes one more round trip, and one small request to each other seat. A notary has two such answers in 5 s. If just enough seats have fallen silent since their last poll, it waits up to 2 s, or half of the time that its caller has left. So does a refusal that only one follower can pass on.
