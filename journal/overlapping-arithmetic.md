# Computing while the other party has the turn

## The problem

Four targets were missed. A ready session of TLS 1.3 was slower than in 0.4.0, and its notary held 200 KB in place of 80.
The notary's time was to be 0.67 of 0.4.0's at every size, and a cold proof in TLS 1.2 was to take 1.15 s.
**The first two are now met, and the last two are not.** [Later work](cold-timeline.md) met the wait, and cut the borrower's memory.

## Results

Release builds ran alternately on an otherwise idle 32-core EPYC without AVX-512: `bench --notaries 1 --proofs 5` on
20/100/40, with up to four cases at once. Each cell is the median of three runs. Processor times varied by up to 15%.

| | 0.4.0 | Now |
|---|--:|--:|
| TLS 1.3, 2 KB, cold | 2.12 s | 1.41 s |
| The same from the login's end | 0.214 s | 0.207 s |
| TLS 1.2, 2 KB, cold | 1.32 s | **1.22 s** |
| Notary's ms in TLS 1.3 at 2, 4, 6 and 8 KB | 166, 200, 244, 288 | 136, 170, 184, 200 |
| Those as ratios | | **0.82, 0.85, 0.75, 0.69** |
| Borrower's peak MiB in TLS 1.3; in TLS 1.2 | 61; 46.5 | 59; **50.3** |

We didn't find the cause of the last figure. On another machine, in `quick` builds, it was level with 0.4.0 before and after.

These waits are on the kernel's TCP, with slow start: `tools/bench/lossy.py --loss P --proofs 11`. The new build is `quick`,
and the machine's load was about 150, so only the differences count.

| Loss each way | TLS 1.2: 0.4.0 | Now | TLS 1.3: 0.4.0 | Before these changes | Now |
|---|--:|--:|--:|--:|--:|
| None | 1.65 | 1.56 | 2.77 | 2.28 | 2.05 |
| 0.5% | 1.99 | 1.95 | 3.15 | 2.41 | 2.27 |

## What each change gains

A scratch program ran each party on a thread, took that thread's processor time for its clock, and stamped frames with
their arrival on a modelled link. Builds that shared one core agreed within about 2%. Figures are for 2 KB unless stated.

| Change | Gain |
|---|---|
| The proof of the server's key goes ahead of the final proof, so its 22 KB travel while the borrower computes | 9 ms |
| A keeper holds only each tree's first base key, since the other nine only hide corrections. The notary drops the deferred inputs' MACs | A waiting notary's heap is 79 KB |
| The deferred bits end the last batch, so they span two batches and never three. Timed with the two above | 1.5% of the notary's time |
| Leftover bulk is spread over the rounds of AES, in which the link was idle | 42 ms in TLS 1.3. None in TLS 1.2, and 18 ms lost at 8 KB |
| A circuit is folded, and the next one's bits are drawn, behind the party's next flight | 7 ms in TLS 1.2. None in TLS 1.3, whose link is full then |
| Flights of a thirteenth of the traffic, or a fifteenth with towers, for a twelfth | 5 ms in TLS 1.2. In TLS 1.3, 12 ms, 58 at 4 KB and 101 at 8 KB. One step smaller loses up to 53 |
| Public message schedules skip the circuit builder's shuffles; no hash map for the first round's wiring; strings packed by words | 0 to 2% of the notary's time |
| One code unit for each arithmetic crate | 1.3% |
| A native borrower builds its tables and threads while it dials, and looks for a login's first 16 bytes before building the whole searcher | About 10 ms together by `bench`, which is within its noise |

Our first overlap sent the borrower's colours before it had read the notary's commitment. That cost no time, but the link
counted 31 round trips for 26, so the borrower now reads first.

## What failed

The notary's profile is flat. The encoder of silent OT takes 28% of the arithmetic, its trees 11% and the base OTs 5%, and
nothing else reaches 4%. In a live notary the kernel takes 12%, half of it in wake-ups, and the channel's encryption under 2%.
Page faults take 0.1%.

| Encoder | Notary's time |
|---|---|
| One buffer with absolute indices, no branches, and each piece summed into its neighbour's place | From 4% less to 2% more |
| Leaves dealt 2,048 at a time, within the first-level cache | No change |
| The same with 32 pieces | 2% more |
| With 64 pieces, or 1,024 leaves at a time | Lost in a noise of 10% |

We had guessed that the encoder was bound by instructions. No layout changed its passes over 4 MiB, and none changed its time.
Reaching 0.67 at 2 to 4 KB probably takes fewer OTs, of which the table S-box uses 38 for each S-box.

## What TLS 1.2 still needs

It lacks 70 ms. These gains are estimated from the modelled timeline, and none is enough alone.

| Not built | Would save | Why not |
|---|--:|---|
| Ask for the key exchange before the check of the trees. That question depends on no MAC | 30 ms | A failed set-up would count against the login, and the link's gauge would see less |
| The borrower announces AES's first round before it has the IV, and the last seed is hashed | 40 ms | Either alone saves nothing. Together they move the openings and Finished, which needs a new argument |
| The notary's trees overtake its bulk, and the borrower's challenge its own trees | 20 ms | It changes what the gauge sees |
