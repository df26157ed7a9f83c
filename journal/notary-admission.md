# Admitting sessions by real room

[full-links.md](full-links.md) replaces what this says about bandwidth, and the fitted table of costs at its end.

## The problem

A cap on sessions is the wrong measure. One that waits for a bank holds 62 KiB and no processor; one in set-up holds
15 MiB and will want a thread for tens of milliseconds; a 16 KB request is four times either. And a thread's speed isn't
known in advance: on the shared machine where this was written, the same session kept its thread for 90 ms in one run and
218 ms in another.

## Options

Commit `5d176b1` has all three. One compute thread, 2 GiB, 60 borrowers a second for 20 s on the reference link, on an
AMD EPYC (Zen 5) virtual machine at a load average of 110 to 120. Each row is one run.

| Refuse when | Proofs a second, steady | Admitted sessions' wait, p50 and p99 |
|---|---|---|
| Memory is full, which amounts to a cap on set-ups | 4.2 | 17.7 s, 25.6 s |
| Too many sessions are waiting for a thread | 3.7 | 4.0 s, 8.6 s |
| **That, or a forecast of admitted work, passes a second** | 3.6 | 3.7 s, 6.8 s |

Memory alone keeps the thread busy, and so its goodput is as good, but it hides a queue of 17 s behind admission. The
borrower can't leave that queue for another notary. I expected the queue's length alone to oscillate, since a session's
work comes a round trip or more after its admission. It was hardly worse than the forecast. The forecast stays because
it also gives the greeting a load to compare while the queue is empty, and the same rule serves for bandwidth.

The forecast learns from the wall time that sessions keep a thread, not from their CPU time. A noisy neighbour or a
control group's quota then lowers the rate of admission without being measured. Nothing here can tell a full uplink from
slow borrowers, so bandwidth is the one room that must be configured; without it, a full link slows sessions until their
memory closes the door.

## What is advertised

The forecast is right for refusing, and was wrong for choosing: it forgets a session as soon as the thread could have
done its work, though the kernel may have taken half of the core. [scale.md](scale.md#the-tail-at-70) has the numbers.
The greeting's load now adds a quarter of the work of unfinished sessions. Admission doesn't, and that term alone can't reach
100%. A session on a 1 Mbit/s link is unfinished for a quarter of a minute and needs no more processor for it, so a
notary with many of those would refuse while idle. That is by reasoning; we didn't build the other way.

## Fairness

| Rule | Why not (by reasoning; only the last was built) |
|---|---|
| A fixed quota for each tenant | Wastes idle room, and needs a list of tenants |
| A fair queue of waiting hellos | Holds connections under overload, where the borrower should be trying another notary |
| Refuse whoever is above the mean share | A lone tenant is never above it and fills the node, so the next finds nothing |
| **A reserve, open in proportion to how little one holds** | |

Two floods converge on equal shares, because whichever holds less has the higher limit.

The first reserve was a quarter of a second of work, a fifth of the whole like the other kinds of room. It passed a
simulation in which every session took the same time. With real sessions it failed: a tenant with 1.2 borrowers a second,
beside another with 49, had a median wait of 8.1 s and lost 13 of 49 proofs, and in a calmer run waited 3.5 s. The backlog
swings by several sessions, and the reserve was two sessions deep. It is now 2.5 s, and the simulation's sessions vary.
At a still higher load on the machine, that tenant then got 49 of 49 with a median of 3.0 s. The price is that a flood from
many addresses is admitted up to a queue of 2 s, not 1.1.

What a tenant holds is counted at the moment, not over time. After a burst, a small tenant can briefly hold as much as the
flood and be refused like it; in simulation that was 7 to 10% of the hellos of a tenant that used a fifth of the node.

## The retry hint

It first grew with the refusals for each admission. The fault tester found the flaw: after the log had halted, a backlog
filled every seat, admissions fell to nothing, and hints reached 5.6 s while seats were free again within one. A hint
exists to keep refusals from eating the processor, so it now grows with the refusals for each session that the threads
could serve. The two rules agree when the processor is what is scarce.

## Measuring overload

My first comparisons of goodput at five and more times capacity against its peak gave 88%, 85% and 97%, side by side on
the shared machine. Six runs at once starved the load generator and measured nothing. A short `--timeout` in `bench`
made borrowers abandon a quarter of the admitted sessions, which looked like the notary's fault. The next
figures were from an idle machine. I had expected about 22 proofs a second from one core there,
and chose the rates for that, so the runs fell at 3, 4 and 16 times capacity and none at 5. The core did 7.9: a saturated
notary, with some twenty sessions in flight and the load generator busy on neighbouring cores, took 106 to 131 ms a
proof. I didn't find why. Cold caches and shared physical cores are the first things to rule out.

Once a core did about 20 proofs a second, we measured at exactly five times that, and missed the target of 90%. A
refusal costs a TLS handshake whatever a proof costs, so cheaper proofs make refusals a larger share. These are runs of
60 s with `bench --borrower library --notaries 1 --notary-setting threads=1 --duration 60s --timeout 30s --rate 100`, the notary pinned to one core, on a shared machine; p is as defined there.

| Hint, in units of 250 ms | Steady proofs a second at capacity | At five times | Refusals in such a run |
|---|---|---|---|
| 1 + p, up to 8 s (`fb288c5`) | 18.7, 19.0, 19.1 | 16.0, 16.7, 15.3, 16.1 | 18,500 to 19,100 |
| The same, with a second core for the sockets | 21.7 | 20.9 | 23,600 |
| 1 + p + p², up to 12 s (as in `5b4a6ca`) | 20.0 | 17.1, 18.9 | 8,700, 8,900 |
| 1 + p + 4p², up to 16 s (not committed) | not run | 19.8 | 6,400 |
| **1 + max(p, p²), up to 12 s** (`8040c2b`) | 20.6, 22.1 | 17.7, 16.7, 18.1 | 9,500 to 9,700 |

The second row shows that the loss was the refusals' processor time. The steeper hint halves them; about 4,200 would be
left if no borrower ever asked twice. From the third row we expected 90 to 94%, and the final runs gave 82%, or 89% over
whole runs. The host's speed drifted by a tenth between runs, as much as the effect, and the machine was busier for the
last row. So the fall in refusals is certain and the gain in goodput isn't. Goodput times CPU a proof also left the core
about a tenth idle in the last row, against 7% in the first. We suspect that long hints bring borrowers back in bursts,
and didn't confirm it. The steepest hint was left out because it can pass the 15 s for which a borrower waits by default.

We then took the comparison to a quiet Zen 3, with admission's rules unchanged. Both loads ran at the same moment for
30 s, each on its own pinned notary, and capacity is the steady rate with `--concurrency 36`.

| Offered | Capacity, proofs a second | Steady goodput | Share |
|---|---|---|---|
| 4.3 to 4.7 times capacity (`a997332`) | 11.3, 9.7, 10.5 | 11.1, 9.6, 10.2 | 98, 99, 97% |
| 9 to 11 times (just before its refitted costs) | 10.7, 8.9, 10.0 | 10.3, 8.3, 8.5 | 96, 93, 85% |

The core was 95 to 97% busy in every run, so the idle tenth above was probably taken by neighbours. The rates were set
from a lone proof's time, and so fell a little short of five times. A Zen 5 has cheaper proofs, and on the shared one,
with half of a core, a single pair at seven times gave 80% by goodput and 89% by time a proof.

## Sessions that wait for a login

A prepared session was charged its peak for as long as it waited, so a notary with 1 GiB for sessions held about 40, and 200 of them 8,000. Once its set-up is complete it holds about a fifth of that, and is now charged so.

Two things could go wrong. A borrower could stop halfway through the set-up, or stop reading, and be charged little for much; so the discount needs the session's own word that the set-up is complete, and an empty outbox. And all could wake together; so a waking session takes its peak back and evicts idle ones until it fits. Reserving nothing for waking would have been simpler, and could have overfilled memory fivefold. An evicted session costs its borrower nothing but a new set-up, which the client starts by itself.

Nobody had measured it. With `bench --prepared --hold`, 40 sessions of TLS 1.3 that arrived at three a second lost half their number, from a process that held 150 of its 1,024 MiB. The discount began only once a session was idle, 10 s after its set-up, and until then newcomers evicted the older ones to make room for peaks that had passed. It now begins at once. Such a session gives way to no newcomer until it is idle, since its bank may be about to answer. It does give way to a session that wakes, or those could overfill memory.

A waiting session of 2 KB held 3.8 MiB, and most of it was the keys of the borrower's masks. The notary now frees those and makes them again behind the first round of AES, which costs two batches of silent OT, and holds 1.8 MB. These are single runs of one notary with `threads=1` and `memory_mib=1024`, the default on a machine of 2 GiB, on the Zen 5 at a load of 35 to 100. Sessions arrived at five a second and waited five minutes, and three cold borrowers a second came for 200 s of that.

| | Held at once, and replaced | Process's peak | Cold borrowers: proofs; median and p99 |
|---|--:|--:|--:|
| 400 prepared, with the old charge of 22 MB for an active session | 306, 94 | 747 MiB | 607 of 607; 1.41 s, 3.4 s |
| 330 prepared (`a997332`) | 330, 0 | 682 MiB | 607 of 607; 1.45 s, 10.4 s |

The second run had 130 refusals against 38. We take that for its one thread losing its core on a busier machine, and didn't confirm it.

## What each kind of session costs

`Plan::cost` is fitted to these. Memory is the heap's peak in MB, less the shared tables, with what a prepared session keeps in brackets. Time is from a quiet Zen 3, the best of three runs; the lines scale it so that the reference case has 60 ms. Above 3,072 bytes a borrower may ask for a fold, so the figures there are for a prepared session.

| | MB for 512 bytes | 2,048 | 4,096 | 16,384 | ms for 512 bytes | 2,048 | 8,192 |
|---|--:|--:|--:|--:|--:|--:|--:|
| TLS 1.2, AES-128 | 10.9 (0.8) | 13.9 (1.7) | 28.2 (4.9) | 78 (18) | 65 | 98 | 333 |
| TLS 1.2, AES-256 | 18.5 (1.5) | 22.6 (2.7) | 40.2 (7.1) | 106 (25) | 138 | 175 | 503 |
| TLS 1.3 | 17.7 (1.5) | 20.9 (2.4) | 32.0 (5.5) | 79 (18) | 135 | 158 | 375 |
