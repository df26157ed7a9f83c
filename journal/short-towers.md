# Short towers, and a link that never idles

**A request of 8 KB now waits 1.65 s where it waited 2.0, and a borrower 240 ms away 6.1 s where it waited 6.9.** A request of 2 KB gained little, since its link was already full, and slow links pay 4% for long requests. [Four targets are still missed](#against-the-targets). A model [reviewed the protocol's changes](reviews/two-records-and-short-towers.md).

Links are Mbit/s up and down, then the round trip in ms. P is the borrower and N the notary.

## The problem

A fleet's p99 is the wait of its longest requests, and 8 KB took 2.0 s. We traced every frame of both parties, in a build without link-time optimisation on a busy machine.

| 8 KB on 20/100/40, ms | Before | After | Limit | What binds it now |
|---|--:|--:|--:|---|
| Start to the first dial, traced apart | 60 | 4 | 0 | Reading the settings |
| To the first byte of bulk | 135 | 128 | 120 | Three round trips |
| To the client's key | 736 | 680 | 650 | 8.3 MB. The link was idle for 90 ms, and now for 18 |
| AES and its test | 762 | 566 | 530 | 6.6 MB, or ten round trips. The link was idle for 270 ms, and now for 38 |
| The tag, the page, the release and the attestation | 212 | 210 | 160 | Four round trips, two appends and P's last proof |
| The lender's proof, and the file | 130 | 100 | | Arithmetic |

The limit is the download at the link's rate, and the seven round trips that can't overlap it: 1.47 s. Before, AES's fourteen round trips carried only 5 MB, so trips bound the second half and bytes the first.

## The short tower

A tower's round had three flights each way: the masked input, the masked norm, and the masked inverse. Each flight takes half a round trip. The third served two cross terms, z·rP¹⁶ and z·rN¹⁶, for the norm's inverse z and the input's masks.

Only one party's share has to be ready early. If P has its own after the norm, its third message can travel with the next round's first, and N needs to send none. So the set-up now shares rP times each monomial of the norm's mask, in place of rP times a nibble. [The specification](../docs/spec/aes.md#the-tower-s-box) has the argument.

| A round by | Round trips | Bytes an S-box | P's committed bits |
|---|--:|--:|--:|
| The old tower | 1.5 | 15 | 16 |
| Half old towers and half tables | 1 | 40 | 23 |
| Both cross terms prepared, and no third message | 1 | 37 | 12 |
| N's term prepared, and P waits for the third message | 1 | 27 | 12 |
| **P's term prepared** | 1 | **25** | 16 |
| A table | 0.5 | 66 | 30 |

Those are counts, and only the chosen one was built. Towers are now the *last* rounds, so that the last but one stage of the test leaves during the last round. That took the final burst from 1.06 MB to 0.71.

**It costs a slow link 10 bytes an S-box:** 0.49 MB at 6 KB, or 3.7%. From the dial to the request on 8/30/70, 3.81 and 3.90 s became 3.94 and 3.96. We could have kept both towers, since they use the same transfers, and let P choose once it has seen the rate. But the p99 would then belong to those whose gauge was wrong. Requests of 3 to 5 KB gain bytes instead, since four short rounds fit where two old ones did.

The least of three runs from the dial to the request, in seconds, by the number of rounds with towers. The machine's load was over 200, so these vary by 0.1:

| | 0 | 2 | 4 | 6 | 8 |
|---|--:|--:|--:|--:|--:|
| 2 KB | **1.15** | 1.19 | 1.27 | 1.24 | 1.32 |
| 4 KB | 1.32 | 1.29 | **1.28** | 1.27 | 1.35 |
| 8 KB | 1.67 | 1.55 | 1.49 | 1.66 | **1.54** |

Bold is what a near path gets. From four rounds up, 8 KB is level within that noise, and eight take the fewest bytes and transfers.

## The other changes

| Change | Its own gain |
|---|---|
| Each check before the dial listed the request's secrets, and threw the list away | 35 ms of the trace at 8 KB, and 6 at 2 KB |
| The count's files are synced on a thread during the set-up, and the raise syncs only data | The raise took 9 to 13 ms and now 1, with the disk as it happened to be. Three syncs no longer precede the dial |
| P's trees leave at once, and N fills the time of that upload | About 55 ms at 8 KB, by the traces above. Nothing at 2 KB, whose link was already full |
| Each side pads its last idle flight with 12 KiB | 0.2 s at 240 ms: 5.16 to 5.36 s became 4.94 to 5.04, to the request. **At 40 ms we expected 40 ms and saw nothing,** in twelve runs each that spread over 200 |
| A far session's first two flights are small | With the padding and the trees, a trace went from 6.87 s to 6.26 |
| The gauge reads on until the link proves fast, in place of waiting for a whole step | About 0.2 s at 240 ms, by the traces |
| A slow link asks for the bulk, and dials when 6 s are left | It no longer folds its test unless it must, and the handshake's trips hide behind bytes. With the short tower's extra bytes, 6 KB on 2/10/150 and TCP takes 13.9 to 14.6 s, where [it took 16.7](session-waits.md) on another day. One traced pair showed no gain |

The tower and the near pace were built together. By count the tower's share is four round trips less 0.66 MB, of which the idle link absorbed most.

## Against the targets

Release builds of 0.5.0 and `42831e80` ran in turn on a quiet 32-core EPYC, six groups of cases side by side on their own cores. That commit also has a cheaper notary and a quicker search for secrets. Each figure is one run's median in seconds, by the cases of `tools/bench/table.py`. The last four rows are single proofs, and we didn't tune on the last two.

| Case | 0.5.0 | Now | Target | |
|---|---|---|--:|---|
| 2 KB on 20/100/40 | 1.38, 1.37, 1.38 | 1.36, 1.35, 1.35 | 1.35 | On the line |
| The same on TCP | 1.75, 1.70, 1.71 | 1.69, 1.67, 1.67 | 1.6 | **Missed** |
| 4 KB | 1.54, 1.53, 1.52 | 1.47, 1.47, 1.46 | | |
| 8 KB | 1.99, 1.97, 1.95 | 1.65, 1.66, 1.65 | 1.8 | Met |
| The same on TCP | 2.42, 2.41, 2.39 | 2.01, 1.92, 1.93 | | |
| 6 KB on 8/30/70 | 4.46, 4.46, 4.45 | 4.25, 4.26, 4.24 | 4.25 | On the line |
| 2 KB at 240 ms, on TCP | 8.78, 8.78, 8.77 | 6.08, 6.07, 6.06 | 5.9 | **Missed** |
| 6 KB at 240 ms, on TCP | 12.16, 12.20, 12.15 | 6.28, 6.28, 6.25 | 6.2 | **Missed** |
| A POST | 2.47, 2.46, 2.46 | 1.50, 1.51, 1.52 | 1.6 | Met |
| At a bank that stays open | 3.38, 3.38, 3.38 | 2.05, 2.08, 2.04 | 2.0 | **Missed** |
| Three regions, the slowest of 36 | 2.59, 2.58, 3.09 | 2.15, 2.11, 2.13 | 2.25 | Met |
| Their median | 2.13, 2.12, 2.12 | 1.90, 1.90, 1.89 | | |
| TLS 1.2 | 1.15, 1.16, 1.15 | 1.17, 1.16, 1.17 | 3% slower | Met |
| 6 KB on 2/10/150 | 15.26, 15.27, 15.27 | 12.50, 12.51, 12.51 | 3% slower | Met |
| The same on TCP | 17.13, 17.33, 17.84 | 13.92, 13.85, 14.57 | 3% slower | Met |
| 10,500 bytes on 35/150/90, TCP | 4.00, 3.97, 3.96 | 3.29, 3.30, 3.17 | 3% slower | Met |
| 7,000 bytes on 10/50/55, TCP | 3.55, 3.58, 3.55 | 3.28, 3.20, 3.19 | 3% slower | Met |

Weak links ran on a machine with a load of about 200, beside the commit before this work. The new build had no link-time optimisation, and the far pace that we then replaced.

| Case | Before | Now |
|---|--:|--:|
| 400 bytes on 1.5/6/120 with pauses, the slowest of four; the target is 22 | 19.8 | **22.4** |
| The same, eight more proofs | 18.5–22.5 | 17.8–19.7 |
| On TCP, the slowest of four | 19.8 | 20.1 |
| 2 KB with 0.5% loss, the median of nine | 2.11 | 2.14 |
| 60 phones: the median; the slowest | 5.5; 40 | 5.0; **69** |
| Their worst case, 8 KB on a lossy 1.5/6/120 that pauses, six times | 33.6–41.0 | 38.0–43.3 |

**We haven't explained the 69 s.** It looks like a second session, but that run kept no samples, and none of the last row's needed one. A second run of the 60 had a median of 4.9 s and a slowest of 45, which was 8 KB in one session.

## What failed

**Holding bulk back on a far path.** BBR overshoots at the end of its start-up, and each loss held the next message for a round trip. So we sent only the first two circuits at once. But a sender that never fills the link stays in start-up, and then sends each flight at 2.9 times the link's rate. AES's flights of 1 MB overflowed the buffer again and again. Five runs each on 20/100/240, in seconds to the request:

| With the trees, and in later flights | 2 KB | 6 KB |
|---|--:|--:|
| Everything, at once | 5.17–5.64 | 5.27–5.80 |
| 7.5 MB, then 2.5 | 5.16–5.50 | 5.35–6.04 |
| Two circuits, then 1.5 MB (commit `4c9ea9fa`) | 4.94–5.16 | 5.62–6.01 |
| **All the tables, then 1 MB** | 4.94–5.22 | 5.26–5.80 |

That is tuned on one link with a buffer of 50 ms.

**Smaller first flights near a notary** gained nothing on TCP, and 100 KB lost 80 ms on the plain link.

**A first `hasten` hung.** P waited for every parcel that it expected, and N sent its challenge only at the question. The session's tests caught it.

## Not built

| Idea | Why not |
|---|---|
| A larger first window from the notary's own process | Linux allows that only to routes and to BPF, which both need privilege. Tiny packets would grow the window without testing the path. It stays [advice to operators](../docs/spec/fleet.md#congestion-control) |
| Less unsent data in the socket | Small first flights do the same with no more wake-ups |
| Telling the IV in TLS 1.2 | Alone it saves nothing, since N then waits for P's opening of H + g. Finished's tag would have to move to the request's flight. That saves 44 ms |
| A tag with no round trip, from a masked ciphertext | The tag's share would need a MAC of its own, or a false one would test the plaintext |
| [Far fewer bytes](fewer-bytes.md) | We found no way |

## What stands in the way

Near a notary the downlink is now full for 95% of the time from the admission to the request, so only fewer bytes help. Far from one, the first circuit's 4.9 MB take slow start seven round trips where the protocol has three, and the bank's own slow start adds one. At a bank that stays open, a POST waits for its rehearsal, whose answers queue behind the bulk, and then for a second's rest.
