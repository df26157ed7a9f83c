# The timeline of a cold proof

## The problem

A cold proof of 2 KB in TLS 1.2 took 1.22 s on 20/100/40, and was to take 1.15. Its borrower peaked at 50.3 MiB, against
0.4.0's 46.5. The notary's time in TLS 1.3 was to be 0.67 of 0.4.0's. **The first two are met, narrowly. The third is not.**

We set out to remove two round trips, and removed none. The 23 that depend on each other take 920 ms. The other 300 were
queues and arithmetic, which are safer to cut.

## Results

Release builds ran on an otherwise idle 32-core EPYC: `bench --notaries 1 --proofs 5`, with up to four cases at once.
Each cell is one run's median. The new build had switches for the allocator and for tracing.

| | 0.4.0 | Now |
|---|--:|--:|
| TLS 1.2, 2 KB, cold | 1.29 s | 1.135 s |
| TLS 1.3, cold, at 2 and 8 KB | 2.12, 2.49 s | 1.38, 1.95 s |
| The same at 2 KB, from the login's end | 0.213 s | 0.207 s |
| Borrower's peak MiB in TLS 1.2; in TLS 1.3 at 2 and 8 KB | 46.5; 59, 83 | 45.4; 53, 78 |
| Borrower's ms in those cases | 310; 472, 678 | **342**; 478, 600 |
| Notary's ms in TLS 1.3 at 2, 4 and 8 KB | 168, 214, 278 | 136, 174, 198 |
| Those as ratios | | **0.81, 0.81, 0.71** |

**The margin is within the noise.** Thirteen runs that differed only in the switches below took 1.124 to 1.160 s. On another
machine 0.4.0 took 1.33 s, so expect about 1.15 there.

`bench` now counts 21 round trips for 27. That count is an upper bound, which fell only because two rounds of AES share a frame.
It is 27 again if the S-boxes' strings are still on their way when AES starts.

## The timeline

These are the times at which the borrower sent, in a run of 1.124 s.

| ms | Round trips | Then it sends |
|--:|--:|---|
| 4 | | TCP's first packet |
| 86 | 2 | The hello, after TCP and TLS |
| 136 | 1 | Its base OTs, after the admission. It dials the bank, whose hello comes at 248 |
| 215 | 1 | Its challenge to the notary's trees |
| 264 | 1 | The key exchange's question |
| 313 | 1 | Its share of the pre-master secret |
| 497 | 4 | The colours of the master secret's circuit |
| 640 | 3 | AES's first two rounds, once it has the IVs |
| 856 | 5 | AES's outputs and the last seed |
| 921 | 1 | Its side of the linear test, with the sealed request |
| 963 | 1 | The request, to the bank |
| 1008 | 1 | The commitment |
| 1064 | 1 | Its final proof, after the receipt and the release |
| 1116 | 1 | Nothing. The attestation came at 1107, the lender's proof was made at 1112, and the file is written |

## What each change gains

The first six are from a model of the link around the real session, on a processor about twice as fast as the one above.
They gain 49 ms together, and each row's share is read from its traces. The last two compare traces from two machines.

| Change | ms |
|---|--:|
| The notary's trees and the borrower's challenge overtake other bulk. The check of the borrower's trees ends a flight later | 21 |
| AES's last flight carries one more stage's seed, and the powers share the first circuit's. The last test has 195 KB for 333 | 10 |
| The borrower folds and makes batches while it waits for a hash. Each party makes its first batch during its check | 6 |
| Two rounds of AES go together, with no bulk between them | 9 |
| The notary sends its base OTs before it computes their pads | 2 |
| Bulk that the borrower is waiting for no longer counts towards a flight | None, but 76 in TLS 1.3 |
| The sumcheck of AES has smaller tasks, and the self-check's keys are made in parallel | Up to 7 |
| `prove` starts two threads for its sockets, in place of one for each core | 5 to start, and up to 12 to end |

The first row moves a quarter fewer bytes before the link is judged, so a set-up is now slow after 1.5 s in place of 2.
Alone it cost TLS 1.3 43 ms, because its tables were late. The sixth row mends that.

## The borrower's memory

The peak is in the session, and not in the lender's proof. About 25 MiB of it is the program's own file.

| Each row adds to those above | MiB |
|---|--:|
| With the changes above | 51.4 to 52.3 |
| One arena of glibc's | 49.8 |
| Small blocks from that arena too, in place of mimalloc | 46.7 to 47.6 |
| Blocks of 256 KiB go back to the system, in place of 1 MiB. With 4 MiB it was 48.3 | 46.0 |
| The proof's threads start with the proof, as in 0.4.0 | 45.4 |

## What failed

- Keeping 8 MB of freed heap saved about 8 ms, and took 3 MiB more.
- Eight or sixteen threads for the proof were no quicker than 32.
- Flights of a twelfth or a fourteenth of the traffic lost about 15 ms.
- Four threads for the borrower's base OTs saved about 2 ms, where we expected 8. We took them out after the runs above.
- We expected 15 ms from the sumcheck's tasks.
- The notary now sends the last test before it folds its own check. We expected 5 ms, and saw 2 at most.

## The notary's time

We found no large piece of needless work. These figures are counted or estimated, and none of it is built.

| Idea | Why not |
|---|---|
| Use up the last batches | At 2 KB there are nine and four. A batch is about 3% of the time, and its rounding wastes less than one each way. A smaller one is another code, with its own bound on the bias |
| 27 OTs for each table S-box in place of 38, by shifting with the high nibble's four committed bits | About 5%, for 0.5 MB more at 2 KB. That passes the limit of 12.1 MB |
| Grow the trees once | 3%, for 2 MiB held for each batch |
| Fewer acknowledgements, of which 90 can wake the notary | A few percent. Admission measures the link by them |

## Round trips that could still go

| Not built | Saves | Needs |
|---|--:|---|
| Ask for the key exchange along with the challenge to the trees | 16 ms, or 40 if the bank is dialled before the admission | A failed set-up would count against the login |
| The borrower announces AES's first round before it has the IV, which both add later. The notary then has its outputs first, and sends its own with their opening and the last test, under a hashed seed | 40 ms | That hash must cover the notary's base OTs and every announcement. Finished's tag moves to the request's flight |
