# A replica that can't trust its own disk

The rule for a log without a leader has since become [every seat, or the operator's word](wait-for-every-seat.md). The hand-written models below were replaced by [a simulation of the real replicas](log-simulation.md).

## The problem

Raft assumes that a voter remembers what it acknowledged. A restored backup, a snapshotted virtual machine or a disk that lied about a sync breaks that, and the replica can't tell. openraft has no guard. The obvious rule is to ask n − quorum + 1 others how far they are, and to catch up to that before voting. With three replicas it is enough, since that is everyone. With five it isn't, and the model checker shows three ways to lose a commit under it:

1. **A counted acknowledgement.** The leader has A's acknowledgement of an entry. A forgets, and asks three followers, none of whom has it. One of them then acknowledges, and the leader commits with {leader, A, that one}. The other two and A elect a leader without the entry.
2. **A counted vote.** The same with a candidate who holds A's forgotten vote, and collects its third vote later.
3. **A forgotten promise.** A voted in a term, forgets, and helps to elect a lower one.

The second surprised me. I had expected to deal only with leaders, and a candidate's term may be one that no witness has ever seen.

## Options

| Option | Why not, or why |
|---|---|
| A new Raft id at every start | After a power cut no voter is left. Kept for empty disks only |
| Always hear all other replicas | One dead replica of five would stop every restart |
| Also hear the leader | Covers 1, not 2, and there is no leader after a power cut |
| Raise the witnesses' term by one | Covers 1. No fixed jump is sure to pass an unknown candidate's term |
| Let votes expire, and wait that long at a start | Safety would rest on clocks, which a paused machine breaks |
| Crash vectors on every reply | Sound, but the leader must un-count replies, and openraft has no such call |
| **Have the leader commit a new entry without the replica** | Chosen where a leader has a quorum. That quorum is n − quorum + 1 others. The entry covers all that was counted, and makes every standing candidate's log too short. Nobody is disturbed: a restart under load takes 0.2 to 0.4 s on a small log |
| **Passes** | Chosen for the rest. A candidate notes each peer's random pass when its term begins, and a witness changes its pass. Every quorum with A includes a witness, so no earlier term can finish. It sits in our network layer, in 50 lines, and openraft is unchanged |

These were compared by argument; only the chosen pair was built. The product's `Gate` is the one in the model. It holds in 7,174,534 states with three replicas, and in 384,510 and 1,096,119 with five. Each of six guards has a counterexample without it, of 11 to 19 steps in one run.

After a power cut the witnesses are themselves recovering, so their word is worth only as much as their disks. Hearing all of them tolerates any number of old disks but one; hearing three of four tolerates one old disk. A cluster with a dead machine must still come back, so a replica waits 2 s for everyone and then settles for the rule's minimum.

## Founding

"Start a log if everyone is empty" founds a second history the day that all disks are lost, under keys that lenders trust. A flag on the running command would stay in a service file. So founding is a command of its own that writes the folder and exits, and a founded folder then recovers like any old disk.

## What the model missed

It checks safety only, and the first version could halt for good. The fault tester found it: kill both followers of three, and start them again. Their floor is the surviving leader's uncommitted tail, so they can't stand. They shut out its term, so it can't replicate. And openraft's leader leads until it sees a higher vote, which nobody sends. My own tests had always restarted the leader too, or left it a quorum.

Since commit `63afd02`, a leader that commits nothing for 1.5 s steps down. openraft has no call for that, so it is handed a vote request from an id that nobody has. That vote stays inside the term: one for the next term could outrank the leader whom the others elected meanwhile, and unseat it when the partition heals.

Reading the code again for other leaders that never leave turned up one whose disk hangs, since heartbeats need no disk. It now hands over. With its journal's writes delayed by `strace`, the longest append took 0.71 s.

A second way to halt showed up as one failure of `every_disk_in_turn_is_emptied_and_rejoins` on a busy machine. Running 24 copies on 8 cores gave 11 halts in 192 runs, each just after a seat was swapped. A swap passes through a roster in which both the old voters and the new must agree, and the new replica called itself a follower as soon as it saw that roster. Whoever then emptied the next disk left the old set with one voter of three, for good. A replica now stays a learner, and not ready, until it is in every set. The same 192 runs then had no such halt. One run before and five after never got going, because a replica failed to open; the copies draw ports from overlapping ranges, which is the likely cause.

## A seat's replacement, and what we ask of openraft

The model now has an heir, joint rosters and leaders that resign. With one old disk (a bystander's, the last holder's or the
heir's), it holds in 5,832,590, 7,863,250 and 8,490,774 states, and loses a commit in 8 steps if the joint step is left out.
The older runs kept their state counts exactly, which is how I know that the change to the model altered nothing else.

It also made a limit explicit. A replica that has heard from every seat goes on, even if one answer came from an empty heir.
With an old disk of its own besides, that loses a commit in 14 steps. Refusing the heir's word would halt three replicas for
good after a power cut that empties one disk, which is far likelier than two losses at once. So the rule stays, a test shows
the counterexample, and the manual counts an empty seat as the one old disk.

Checked against the documentation and source of openraft 0.10.2:

| What we do | What openraft says and does | Verdict |
|---|---|---|
| `allow_log_reversion` | "Do not enable this in production": it adds no safety, and its FAQ shows a wiped voter losing a commit. In `progress/entry/update.rs` it only resets that follower's matched position and drops what is in flight, without lowering what a quorum has accepted. Without it, a debug build panics and a release build keeps the stale position | Needed, and safe only behind our gate. The FAQ's run is the one that the floor prevents. The position that the leader counts until it notices is the model's forgotten acknowledgement |
| A vote request from nobody | `handle_vote_req` treats it as any other: it refuses while a quorum's lease holds or if the log is shorter, and otherwise stores the vote. It doesn't look the candidate up | Safe, since raising one's own vote always is, and now a step in the model. The lease means that it can't unseat a leader whom a quorum still hears. It relies on undocumented tolerance of an unknown id; `a_leader_that_outlives_its_followers_is_elected_anew` is the test for an upgrade |

## Log time

With two live clocks there is no median, so the expected time breaks the tie. I first took that from the last applied entry, which lags by a commit: with one slow clock, every batch would have lost that much. The leader now carries its own last proposal forward.
