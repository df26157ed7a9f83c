# A restore into more seats forked the log

**Found by** the simulation, in seeds 9608720 and 9605176 of `--tangled`. A model that traced them then lost a real proof's attestation, with real processes and no disk lost.

**How it showed.** Three seats were restored into five. Seats 2, 3 and 4 adopted the copy, and 0 and 1 kept their folders. Those two waited for seat 2, `status` advised declaring it gone, and the old log confirmed a proof. Then the adopters started, and their epoch dropped it.

**Cause.** `restore` asked for a majority of the new roster. Two majorities of different rosters need not share a host. `log declare-gone` never looked at signed epochs.

| Option | Why not, or why |
|---|---|
| A majority of the copy's voters, by seat number | A new host in seat 0 would stand for the old one, which may still run. It also misses a roster that began after the copy was taken |
| Pledges from the earlier seats, before the epoch begins | It changes the record that every caller verifies, and a log that has lost every host could never give them |
| **Count keys** | Built. In the copy's roster and each later one, the keys that are neither on a described host nor revoked must be no quorum. One rule covers more seats, fewer seats, new hosts and a copy from the middle of a change |

`declare-gone` refuses while a later epoch is signed, in each of its three steps. An epoch could be abandoned only by signing the next, which would have barred the word for good from a log that stayed in its old epoch. So the command has its own `--abandon`, which doesn't help while a replica shows a pledge.

**Wrong guess.** The copy's plan seemed enough to say which rosters had ended. But `--adopt` writes the next roster into that plan, so a folder whose restore never began would have hidden the roster that still signed. Such a copy now counts every roster.

**Cost.** A restore into fewer seats or onto new hosts needs `revoke --retired --offline` first, as the guide already said.

**Limits.** A retirement is the operator's word that a host has stopped. A described folder [doesn't start until it has adopted](described-hosts-resumed-before-adopting.md). But if described hosts get their old folders back, and all the earlier seats answer, the old log needs no word to resume.

**Tests.** `crates/cli/tests/restore_seats.rs`, and the simulation's case `leftover-voters`, which plays both seeds' scenarios.
