# Two builds at full size, on the same machines

## The question

How many more proofs a second do 200 one-core notaries make than with 0.6.0, and what is the p99 at the same load, also when the leader's region loses power? [The earlier runs](fleet-at-full-size.md) had different processors, so they can't serve as the baseline. One machine has a sixth of the notaries' cores, none left for borrowers, and no network that takes a share of a notary's core.

A fleet of six notaries comes first. It rehearses the steps, and counts a notary's packets for each proof.

## The answer

**They make 975 proofs a second where 0.6.0 makes 829, and the loss of the leader's region costs 7 s where it cost 24.** The targets of 1,000 a second and a p99 of 2 s are still missed, and so are two of the three musts.

| | Must | Aim | 0.6.0 | `b7aa6879` | |
|---|--:|--:|--:|--:|---|
| Capacity, in three runs | 1.2 times | 1,000 | 806, 830, 829 | 964, 975, 988 | **Missed:** 1.18 times, by the medians |
| At 81 a second: p50; p99 | | | 1.84; 2.27 s | 1.85; 2.26 | |
| At 645 a second: p50; p99 | 2.6 s | 2.0 | 2.08; 2.96 | 1.96; 2.75 | **Missed** |
| p99 for 30 s after b and the leader lose power, at 645 | 12 s | 8 | 23.7 | 6.87 | Met, and the aim too |
| Failures | 0 | | 0 of 137,392 | 0 of 151,324 | Met |

These machines were faster than the earlier ones, on which 0.6.0 made 678 to 740 with a p99 of 3.5 s or more. So only the columns of this table compare the builds.

## The method

It is [that of the earlier runs](fleet-at-full-size.md#the-method), with the first receive buffer of 1 MiB, which flatters far sessions by about 0.75 s. The 205 machines were virtual Zen 4. The builds took turns on them, each time with a new log. 645 a second is 80% of 0.6.0's first capacity. **Every row but the first is one run for each build.** The machines that lost power came back at once with nothing running, so new connections to them were refused. Their nodes were started 50 s later.

We didn't repeat the flood, or cut off the farthest region. The runs took 319 core-hours with their rehearsal.

The fault tester ran in b through the busy run and the power loss. **Promises 1 to 5 held for both builds,** over 215 proofs and about 7,000 receipts each. It lost one POST with its notary in each. The log stalled for 1.35 s in 0.6.0, and 1.33 s now. **Both records exit with 1 on the limit of 5 s for a borrower:** those whom another region served waited up to 11.0 s in 0.6.0, and up to 7.3 s now. We gave the checker no list of faults, so it also reports that they left their region without one.

## Where the time went

The limits are [counted as before](fleet-at-full-size.md#where-the-time-went). Each cell has 0.6.0 and then the new build, at 645 a second.

| Seconds | Limit, typical | Typical | Limit, 8 KB in c | Slowest 1% |
|---|--:|--:|--:|--:|
| Finding a notary | 0.12 | 0.21; 0.19 | 0.12 | 0.32; 0.29 |
| Download, keys and request | 0.98 | 1.23; 1.20 | 1.14 | 2.00; 1.82 |
| The page | 0.04 | 0.05; 0.05 | 0.04 | 0.06; 0.06 |
| The commitment's append, and the release | 0.20 | 0.26; 0.22 | 0.27 | 0.28; 0.30 |
| The attestation's append, and the lender's proof | 0.20 | 0.34; 0.30 | 0.27 | 0.62; 0.60 |
| **All** | **1.54** | **2.08; 1.96** | **1.84** | **3.28; 3.07** |
| The borrower's own arithmetic, within that | | 0.07; 0.06 | | 0.30; 0.26 |
| Waiting for the notary's core, the mean of all | | 0.24; 0.09 | | |

| Seconds from the arrival until it is done for | Half | 90% | 99% | The last |
|---|--:|--:|--:|--:|
| Admitted | 0.19; 0.19 | 0.30; 0.21 | 0.35; 0.32 | 0.69; 0.64 |
| The request has left | 1.44; 1.37 | 1.73; 1.62 | 2.12; 1.94 | 3.16; 2.94 |
| The share is released | 1.74; 1.65 | 2.04; 1.93 | 2.45; 2.26 | 3.56; 3.32 |
| The proof is made | 2.08; 1.96 | 2.41; 2.29 | 2.96; 2.75 | 4.25; 4.13 |

| Share of the cores' time, % | Computing | Own system calls | Tunnel and other work | Withheld by the host | Disk | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Notaries at capacity | 44; 42 | 11; 12 | 27; 28 | 17; 18 | 0 | 0 |
| Notaries at 645 a second | 37; 30 | 8; 7 | 22; 21 | 5; 5 | 0 | 28; 38 |
| Replicas at capacity | 11; 12 | 4; 5 | 16; 18 | 2; 4 | 5; 4 | 62; 57 |
| Generators at capacity, with their tunnels | 43; 47 | | | 8; 7 | 0 | 49; 46 |

| For each proof at capacity, medians of three runs | 0.6.0 | Now | Ratio |
|---|--:|--:|--:|
| The notary's process | 133 ms | 108 | 0.81 |
| The rest of its core: the tunnel, interrupts and the host | 107 | 96 | 0.90 |
| Packets out; in | 493; 395 | 358; 335 | 0.78 |
| MB down | 12.6 | 12.6 | 1 |

**Why the last were last.** Of the new build's slowest 258, 208 came from one generator whose host withheld 54% of its time. In 0.6.0's run, 181 of 257 came from another, which lost 57%. We report the p99 as it was, and split it here:

| Withheld from the generator | Borrowers | p50 | p99 |
|---|--:|--:|--:|
| Under 10% | 22,529; 21,422 | 2.06; 1.94 | 2.67; 2.47 |
| 10 to 30% | 2,337; 3,298 | 2.15; 2.03 | 2.82; 2.62 |
| More | 776; 1,036 | 2.64; 2.24 | 3.98; 3.67 |

On the sounder generators the slowest are again requests of 8 KB in c. After the power loss, 98% of the slowest 1% were served by another region, and they spent 1.7 s and 20 dials finding a notary. In 0.6.0 they spent 20 s, with five refusals.

## What each change gained

The changes were timed by themselves on one machine: [silent OT](encoder-in-place.md), [the rest of the arithmetic](leaner-arithmetic.md), [packets, copies and the heap](around-the-arithmetic.md), [the log's path](completing-a-quorum.md) and [the shared backlog](sharing-a-backlog.md). Here two of them show apart from the rest:

- **The log's shorter path** took the idle median in the leader's region from 1.79 s to 1.64. In a it stayed at 1.80. In c it rose from 1.93 to 1.98, probably because a notary now has the leader confirm a session's id first. We didn't isolate that.
- **Most of the gain after the power loss is capacity.** The survivors are now asked for about 99% of what they can make, where it was 116%. The simulation gives the shared backlog little at that load. So the 7 s doesn't hold at 80% of the new capacity, where it predicts about 19.

## Wrong guesses

The rehearsal counted 360 packets out for a proof where 217 full ones would do, and about 80 µs of the core for each packet. From that we expected a corked socket to win 8 to 10% of capacity. With a fifth fewer packets, the tunnel and interrupts fell from 65 ms a proof to 58, which is 3%. Much of their work must follow the bytes.

The rehearsal also showed one retry hint that kept borrowers away for 40 s while notaries were idle, which no simulation had. [That is mended](sharing-a-backlog.md).

## What stands in the way

- **Of 1,000 a second: 2 to 4% of the notary's core.** A proof takes 204 ms of one, and the target allows 200. Only 108 are the process's. The largest step that we know is for [the server to vouch for the first circuit](fewer-bytes.md#s-vouches-for-the-first-circuit): an estimated 6% of the process, and 0.46 MB. We left it, since its soundness would rest on the order in which bytes reach a socket.
- **Of a p99 of 2 s: the bytes and the distance, and no longer the core.** A nearly idle fleet has a p99 of 2.26 s, which is 8 KB in c, against a limit of 1.84. Load adds 0.2 s on sound generators. The download takes 1.44 s there against 1.14, and the two appends with the lender's proof 0.66 against 0.54.
- **Of 5 s after a lost region: round trips.** The median borrower of the lost region waits 5.35 s, most of it in a session at a notary that is 80 or 150 ms farther.

The typical wait is 1.27 times its limit, and the p99 1.5 times that of the slowest case.
