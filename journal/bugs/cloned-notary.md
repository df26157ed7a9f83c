# A notary that is restored or cloned in mid-session gives its keys away (partly fixed)

**Found by** a model that reviewed the protocol.

**How it shows.** If a running notary's memory is copied and both copies answer one borrower, two answers from one state reveal its share
before any commitment. A notary in league with a borrower can do the same on purpose.

**Cause.** Both copies are in the same state, and each sees one honest-looking session.

**Fix.** We had argued that there is none, because one answer before noticing is enough. That was a wrong guess: it is enough to get the keys, but a forgery also needs an attestation, and before its release a notary waits for the log anyway. So the leader [remembers how far each notary's memory has got](../../docs/spec/clones.md), and a session is released only if it has seen no other copy.

| Idea | Cost | Outcome |
|---|---|---|
| Marks in the leader's memory | Four small requests a second while there are sessions, and one beside each commitment. No round trip | Chosen |
| Log each step before answering it | About 20 appends a session, inside the bank's handshake. Across regions that is over 10 s | It alone would close every case |
| A leap between the clocks, or against log time | None | A restored machine's clocks go back together, and a paused or migrated one looks the same, so it would lose POSTs |
| The hypervisor's generation id | None | Linux shows it by a late event on a socket, or on some hosts by a new device. The random generator's own counter also moves at each ordinary reseeding |
| A page that is wiped on `fork` | None | A forked notary has no threads, and serves nobody |
| Take a broken connection to the log for a restore | None | Every outage would lose the POSTs under way |
| Draw fresh randomness for each answer | | The secrets that two answers reveal were committed to earlier in the session |

**Tests.** `crates/cli/tests/notary/clones.rs` plays the other copy's part at the log, against real processes. It has the honest twin, a pause with every replica restarted.

We also restored a real notary once with each build, by `ptrace`: its memory and registers were saved while a bank held a POST, and put back after it had run for a second. The earlier build attested the page. This one aborted the session, and attested it after a pause of 3 s with no restore. We didn't carry out the forgery itself, or restore a virtual machine.

**What is left** is [in the specification](../../docs/spec/clones.md#what-is-not-caught). `known_issue_a_leader_that_is_new_since_the_other_copy_stopped_knows_nothing_of_it` shows one case. Sending marks to every replica, and asking a quorum, would close that one.

A crash or a restart is safe, since a notary writes nothing. Against a dishonest notary, a template can ask for two notaries or two fleets.
