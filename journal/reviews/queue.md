# Review: the admission queue

Model-reviewed, by a model that wrote none of [the queue](../queue.md). It compared every test of admission, choice and `fleet-sim` with those of `7a4a30c6`, which are 0.4.0's, and tried to misuse places. All figures are simulated.

**On a link whose rate isn't stated, the queue is worse than 0.4.0 in most of 0.4.0's tests.** Those had been loosened or deleted. They are back, as known issues.

## Places

| Attempt | Result |
|---|---|
| Old places, against another tenant | **Fixed.** Where the queue held only one hello, as on a narrow link, the younger of two tenants' hellos was always refused. A tenant now keeps its last hello, for up to 8 s |
| Old places from one address, against its own tenant | **Fixed.** An address yielded only while its download ran, so one with quick downloads took every turn. A session now counts until its work has drained |
| The same from many addresses | **Open.** Each refusal gives a place, and one that is saved for 69 s is older than any honest borrower's. None of ten newcomers got in. A cap on the age that counts would end oldest-first above it. Charging places to tickets might work, and wasn't tried |
| Another tenant, key, notary or offer | Refused. `trust`'s test covers each |
| Reuse | By reading: a place works once at each notary, and again after a restart within its 70 s. That gains nothing over saving up places |
| Unbounded memory | By reading: none. Seats bound the lines, a line keeps at most one time for each millisecond of 70 s, and used places expire. Those have no other cap, but each costs a connection and three signature checks |

Also by reading, and not fixed: tenants' turns count sessions and not bytes, and one tenant's abandoned downloads narrow the window for all.

## Tests that are strict again, and pass

- **The link tests' clock.** It had moved from the hello to the session's start, which left out up to 8 s in line. 0.4.0's counted the time held back. Their borrowers have one address again, too.
- **A crowded region is left at a hint of 2.5 s.** The test had been given 3 s to suit a change in `Chooser::unloaded`, which is undone.
- **Deleted or eased, though they pass:** a far borrower's choice, the growing crowd, borrowers who are all slow, the flood of short sessions, and the hint after a crowd. The stall of an unsteady narrow link was a known issue, and is gone.

## Old limits that are now known issues

| Workload, with no stated rate | 0.4.0's limit | Now |
|---|---|---|
| A flood on 100 Mbit/s; its first sessions | 5 s; 25 s | 24.7; 25.1 |
| From 7 s after a burst | 2 s | 24.1, or 4.2 with the rate stated |
| A link that degrades | 5 s | Over that |
| An unsteady link | Three sessions' time and 4 s | 26.1 s |
| A noisy link slows | Refusals within 10 s | None by then |
| A link slows to 20 Mbit/s | 90% goodput | 25% |
| One weak borrower a second | Nobody refused | Some are |
| A new notary's first second of work | Starts at once | Some waits |
| A burst on nine links: goodput from 20 to 35 s; small tenants' median | 90%; 2.2 s | 75%; 15 s |

Two more hold at any rate. A small tenant's hello of low priority gets no room at a full notary, and unfinished sessions that aren't downloading add nothing to the load.

A smaller window doesn't fix these. At 8 s the flood waits 16.3 s, and at 4 s it waits 12.5. Both take a growing crowd of middling borrowers for a full link.

**A lost region still costs over 10 s.** The test that said otherwise passed by its seed: seeds 1 to 8 gave 8.9, 9.8, 11.0, 10.8, 10.8, 9.4, 10.3 and 9.7 s. With `unloaded` restored, seed 1 gives 10.1, and the test is 0.4.0's known issue again. The missed targets for goodput at 300% and for the p99 of three regions now have such tests too.

## Tests that still differ

| Test | Why |
|---|---|
| Recovery from a burst is checked from 175 s, not 45, on stated links | The burst leaves 840 borrowers, and the links have 9.4 proofs a second to spare. Oldest first, that takes 89 s at best. 0.4.0 recovered by serving newcomers first: its test demanded a p99 of *over* 30 s, and let 5% fail. This explains 119 s, and not the rest of the 175 |
| Regions' failures are within a factor of two | It also accepts none, which is the result |
| A flood whose held sessions empty their sockets | Nothing is held in mid-session, so it equals the plain flood |
| Long hints lower a borrower's priority, three tests of room for such borrowers, and a far session yields to near ones | Deleted. Each put a younger borrower first |
| A longer claimed wait gets further in | Replaced: only a place counts |
| The hint grows with the crowd | Replaced by a test of the line's hints, which start at 1.5 s. A refusal for lack of a seat always hints 0.5 s |

## The link's window

Model-reviewed, by a model that wrote none of it, from `46bf0f2e` to `48dbe622`.

- No limit, workload or seed of an existing test was eased. The known issues lost only their `should_panic`, and the new `spread` draws no random number unless it is set. The known issue of a lost region now runs seeds 1 to 8 in place of 1, so it is harder to call fixed.
- [One tenant could narrow everyone's window](../bugs/quitters-narrowed-the-window.md). That is fixed.
