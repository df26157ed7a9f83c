# Labels as MACs, and a release that opens only keys

**The borrower no longer commits a garbled circuit's gates, and the release no longer opens AES.** Together they take 17% off the notary's arithmetic at 2 KB, and 8% at 8 KB.

P is the borrower and N the notary. [The argument](../docs/spec/argument.md#the-joint-computation) has why both are sound.

## The problem

N's time sets the fleet's size, and silent OT was a third of it. P committed its colour of each of 291,000 gates, only so that N could check it. But a label is already a MAC of its colour, under an offset that only N has. N also hashed the MAC of every wire of AES for the release, 8 MB at 8 KB, though the keys fix all those values.

## Each change's own gain

Processor time of each party up to the request's tag, in ms, for real sessions on one thread with no transport. Each is the mean of 14 rounds, with the builds taken in turn on a busy machine. Single rounds varied by 10%, so the release's gain is near the noise.

| | N, 2 KB | P | N, 8 KB | P |
|---|--:|--:|--:|--:|
| Before [the plans](fewer-round-trips.md) | 102.9 | 95.5 | 172.6 | 144.0 |
| With them | 106.4 | 96.8 | 179.0 | 147.5 |
| Labels as MACs | 90.6 | 85.0 | 168.3 | 140.7 |
| The lean release | 88.2 | 83.0 | 164.9 | 139.7 |

The plans cost 3%: each round's masks are gathered by a copy, and at 8 KB two rounds have tables. So against the first row the gains are 14% and 4%. The release is also 18 KB shorter at 2 KB, and 69 KB at 8 KB.

## What they cost

- **The comparison now guards against forgery.** It used to serve only P. Its number has 128 more bits, and a mismatch stops N before the request's tag.
- N hashes both labels of each gate as it garbles, and holds 42 bits of the pads until the test: 1.5 MB in TLS 1.3. That would have added half to a session that rests through a login. So a resting notary drops them and garbles again. Our first try at that failed every such session, because the garbler drew its own control bits. All of a circuit now grows from one seed.
- P computes AES again after the release, with a constant-time S-box, since it then holds the keys.

## What our tests missed

A model that reviewed this found that both parties could drop the gates' pads together, and every test still passed. That would have been a forgery. An offset or a hashed seed of 32 bits passed too. Cheaters that falsify one value can't see a guard that both sides omit, so each now has a direct test, which the reviewer wrote.

## Options that lost

| Option | Why not |
|---|---|
| P returns its outputs' labels, or their hash | N knows both labels, and would learn the values |
| P sends the blocks' hash in the clear | A cheating N can hide P's secrets in blocks, and must be bound first |
| P recomputes from N's scalar, and the release has no MACs | With one false share, P's proof gives N 128 equations in the wires |
| 64-bit tags in the linear test | [Hashed seeds](fewer-round-trips.md) exclude them |
| One AES call for each hash | It shows half of a missing label's block in a quarter of the gates |

## What is left

N's arithmetic, summed over 2, 4, 6 and 8 KB, under `perf`:

| | % |
|---|--:|
| Silent OT: the encoder, the trees and their checks | 40 |
| The tests of AES, in both directions | 14 |
| Garbling, with the pads | 9 |
| The circuits' linear test | 8 |
| The S-boxes' offers | 5 |
| Base OTs, the powers and the conversion | 7 |
| Copies into frames | 2 |
| All else | 15 |

Nothing outside silent OT has 5% in one function. The copies that we could see a way to drop add up to about 2%, so we left them. The larger prizes are in counts. Each direction makes half a batch of OTs in vain, on average, and the trees are grown twice.
