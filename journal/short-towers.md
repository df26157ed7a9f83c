# Short towers, and a link that never idles

RESULT

Links are Mbit/s up and down, then the round trip in ms. P is the borrower and N the notary.

## The problem

A fleet's p99 is the wait of its longest requests, and 8 KB took 2.0 s. We traced every frame of both parties, in a build without link-time optimisation on a busy machine.

| 8 KB on 20/100/40, ms | Before | After | Limit | What binds it now |
|---|--:|--:|--:|---|
| Start to the first dial | 60 | STARTUP | 0 | Reading the settings |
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
| A slow link asks for the bulk, and dials when 6 s are left | It no longer folds its test unless it must, and the handshake's trips hide behind bytes. SLOW |

The tower and the near pace were built together. By count the tower's share is four round trips less 0.66 MB, of which the idle link absorbed most.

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

Near a notary the downlink is now full for 95% of the time from the admission to the request, so only fewer bytes help. Far from one, the first circuit's 4.9 MB take slow start seven round trips where the protocol has three, and the bank's own slow start adds one.
