# What a stolen key can still do (open)

**Found by** models that reviewed the log and the keys.

**What was fixed.** The leader verifies a forwarded certificate, a greeting must come from the seat that was dialled, and a revoked key is no longer heard.
[The keys of replaced replicas](retired-keys-sign-any-date.md) no longer add up to a quorum. Notaries [sign their requests](replica-key-spoke-for-notaries.md), and
[one replica's word](false-leader-was-believed.md) counts for less.

## A replica's key can halt the log

The thief can tell the other replicas that it leads, and then refuse or drop what it is sent, or unseat each leader with a higher term. It can't make a receipt,
so the harm is a failed session and never a false proof.

**Why no rule ends that at these numbers of seats.** Take seats A, B and T. The log must serve with one seat down, so B and T must be able to commit while A is
silent, and then A and T while B is. In that second stretch only T can tell A what was committed. A can't tell an honest T from one that leaves something out,
so either it believes T, and a thief splits the log, or it waits for B, and one crash halts it. In general any two quorums must share an honest seat that has
kept its disk. Five seats would need quorums of four, and so bear one fault where today they bear two, and three would bear none.

**Halts that outlast the thief,** and take a restore:

- It commits members in which the honest replicas have no vote. An honest leader does the same, one seat at a time, when a cut-off replica's host is replaced.
  Signed requests to join would tell the two apart. That is possible, and wasn't built.
- It commits a false roster, or claims that a seat was declared gone. The root signs both, but the signature doesn't travel with the claim. This follows from the
  code, has no test, and could be closed likewise.
- It shows a replica another history, and that sets its folder aside. A replica must believe one peer here, since that may be the only one of the later history
  that it can reach. In epoch 0 [a made-up restore](serving-hosts-ignored-an-unsigned-restore.md) does the same.

Closing the first two would leave the thief the third, and the split above.

**Test,** expected to fail: `known_issue_a_thief_that_leads_gives_the_honest_seats_votes_away` in `crates/log/tests/cluster/thieves.rs`.

## Its snapshot is believed while too few seats can contradict it

A snapshot's entries aren't judged, and may be commitments that no notary asked for. It is refused only if a majority of seats answer, have caught up, and lack
them. A thief can also make replicas start anew, so this stops it only from doing so unseen. One disk's word must count, or an entry whose other holders were
wiped would be lost. Only [signatures in the leaves](../signed-requests.md) would close this. A replica that is behind can likewise be sent a list of
revocations that lacks the newest.

Once a replica holds a key of the next roster, it refuses no such snapshot, since seats that it doesn't know may have committed the entries.

**Tests,** expected to fail: `known_issue_a_thiefs_snapshot_is_taken_while_too_few_seats_can_contradict_it` and `known_issue_a_thiefs_snapshot_is_taken_during_a_change_of_seats`, in the same file.

## A thief who signs while the notary is down raises no alarm

A notary stores nothing, so after a start it can't tell which keys its own earlier processes registered. `log list` shows a thief's proofs afterwards.

**Test,** expected to fail: `known_issue_a_thief_who_signs_while_the_notary_is_down_raises_no_alarm` in `crates/cli/tests/revoke.rs`.
