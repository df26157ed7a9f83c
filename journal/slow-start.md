# What slow start costs a far borrower

**6 KB on 20/100/240 and TCP still takes 6.2 to 6.3 s, against a target of 5.3.** We traced it, and found no change in our own programs that is worth over 0.2 s. P is the borrower and N the notary.

## Where the time goes

One proof, frame by frame. Its 18 round trips take 4.32 s.

| | Ends at, s | Its round trips | Over them | Why |
|---|--:|--:|--:|---|
| The admission | 0.73 | 0.72 | 0.01 | |
| The trees, the conversion and the first circuit | 2.72 | 0.72 | **1.27** | Slow start |
| The other two circuits | 3.28 | 0.48 | 0.08 | Messages behind bulk |
| AES and its test | 4.87 | 1.44 | 0.15 | Arithmetic, and a last burst of 0.8 MB |
| The tag | 5.11 | 0.24 | | |
| The page | 5.67 | 0.24 | **0.32** | The bank's own slow start, on 32 KB |
| The release and the attestation | 6.18 | 0.48 | 0.03 | |
| The proof's file | 6.29 | | 0.11 | |

N's window starts at ten packets with its greeting, and doubles in every round trip from then on. N always had bytes waiting, and neither the receiver's window nor an idle restart held it back. The first circuit needs 5.3 MB, which that doubling brings by 2.67 s.

P's upload of 110 KB takes three round trips in its own slow start, and the gauge holds the key exchange for 0.1 s. But both hide behind that download, so mending them would gain 0.05 s.

## Options

| Option | Result |
|---|---|
| As it is | 6.23 to 6.26 s, in three proofs |
| A link with no slow start, for comparison | 4.96 to 4.98 |
| A first window of 40 or 100 packets, on N's route | 6.24 to 6.31. **We expected [the 0.7 s that it once gave](far-paths.md#a-larger-first-window).** See below |
| A window of 100, and first flights of 2 MB | 6.13, once |
| Reno in place of BBR, whose pacing spreads each window over the round trip | The key exchange began 0.26 s sooner. Then the window overflowed the buffer, and the proof took 7.4 to 7.6 s. CUBIC took 7.8 to 9.2 |
| Reno at first, and then BBR | Not built. Pacing costs the same whenever it begins, unless the window is already near the link's size, which N doesn't know |
| 32 KiB of unsent bytes in N's socket, or larger first flights | No gain that showed on a busy machine |
| Five circuits, for 1.2 MB less | 7.3 to 7.4 s on that machine, beside 6.4 to 6.9 |
| A smaller first circuit, and a larger second | 0.2 s by the trace. It changes the protocol |
| Seven connections, opened once the first has shown the distance | Not built. By count they act as one first window of 40 packets, and they are a second transport |

## What stands in the way

Three things start slowly at once, and mending one leaves the others. With a first window of 100 packets, P's receive window of 64 KB held N back for 0.3 s. N then idled, since [its first flights are small](short-towers.md#the-other-changes), until P's upload had come through its own slow start. The key exchange began at the same moment as before, and 2 KB gained only 0.06 s. So we took the advice to widen that window out of the operators' pages.

A link with no slow start at all meets the target by 0.3 s, which the bank's slow start takes. So 5.3 s needs wide first windows in both directions, which no program can set on TCP, or four round trips fewer.
