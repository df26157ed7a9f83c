# Asking a bank how long it waits

**The p99 of the `phones` mix fell from 37–40 s to 32. The target of 29 is missed,** and what is left is bytes and TCP. This changes the gauge of [far-paths.md](far-paths.md#the-gauge).

Links are Mbit/s up and down, then the round trip in ms. The *weak link* is the mix's worst: 1.5/6/120 on the kernel's TCP, with 1% loss, 40 ms of jitter and a pause of 0.9 s in every 5. All figures are from `quick` builds on four cores of a busy machine.

Only a request that can be repeated still does this, if it has no template and a session to spare. [Others lost proofs by it](bugs/shown-patience-lost-proofs.md).

## The problem

The mix's two slowest borrowers send 8 KB over the weak link. It carries 0.594 MB a second, so their 14.9 MB take 25.1 s. We traced one with `ss`, and one of the new build frame by frame. Neither had a second session, and only the first had a spare, for 0.3 MB.

| Seconds | Before | After | Its bytes alone |
|---|--:|--:|--:|
| To the admission | 0.4 | 0.5 | |
| The set-up's bulk, 9.4 MB | 18.3 | 18.5, with the second dial and the key exchange | 15.8 |
| The fold, 3.3 MB down and 0.7 up | 10.2 | | 5.5 |
| The key schedule and AES: 2.7 MB before, and 5.4 after | 8.2, with the second dial | 10.7 | 4.5; 9.1 |
| The tag, the page, the release and the attestation | 1.9 | 2.6, with a pause | |
| In all | 39.0 | 32.3 | 25.8; 24.9 |

The linear test can't leave before the key exchange, and takes 9.1 s. The client assumed that any server may allow only 10 s, so it folded that test into the set-up, after the bulk had ended. The downlink was then idle for half of the next 18 s.

## Options

| Option | 8 KB on the weak link, s | Verdict |
|---|--:|---|
| As before | 38.7–42.4, of eight | |
| Assume the 30 s that our test bank allows | | Not built. A server that allows less would cost each slow borrower a session |
| **Leave the first connection waiting, and dial when the rest fits what it has shown** | 30.7–34.4, of eight | Chosen. It was open anyway, and the download gives it 15 s |
| The same, and the notary sends each test as soon as it is made (`74fbf2d2`) | 30.8–34.6, of fifteen | Taken out. With a slightly later dial, it changed six steadier links by −0.1 to +0.4 s |
| The same, with 32 KiB of unsent bytes in the notary's socket in place of 256 | Mean of twenty: 32.2, against 31.8 | Not kept |
| **Where a fold is still needed, begin it with a third of the bulk left** | See below | Chosen |

The trial shows how long a server waits in the *middle* of a handshake. Some allow only 10 s after one, so such a session sends its Finished with the request, as [a ready one](ready-sessions.md) does. No key exchange uses the first connection, so there is still only one question for each set-up.

**Our first rules lost sessions.** The weak link can take 1.4 times its forecast. These runs had thirty borrowers each, and set the bank's limit with `--bank-patience`:

| The rule | The bank's limit, s | Second sessions |
|---|--:|--:|
| Dial at 75% of what was shown, even by a server that has hung up | 15 | 1 |
| A hang-up brings back the cautious rule | 15; 17 | 0; 2 |
| **Dial at 60% while bulk is left, and take 75% only in place of a fold** | 17; 19 | 0; 0 |

The last costs about 0.9 s of the p99. A link that slows down further can still outlast a limit just beyond what was shown: with the second rule, and so many borrowers on our four cores that proofs took half as long again, 25 of 60 needed a second session at 17 s, and one at 30. The cautious rule has the same fault, with less room.

**Our first trial counted time that it hadn't watched.** A task beside the download watched the connection, and the download counted the time since the hello. A test whose download never yielded showed 20 s of patience at a server that had left at 10. Only a look that finds the connection open counts now.

## An earlier fold

A link under about 3.5 Mbit/s still folds at 8 KB, and so does the weak one at a server that allows 17 s or less. The fold's messages overtake the bulk, so its upload and round trips can hide. Seconds, by the MB of bulk that are left when it begins:

| | 0, as before | 1 | 2 | 3.5 |
|---|--:|--:|--:|--:|
| The weak link and a server of 10 s, the mean of five | 38.5 | 38.9 | 36.7 | 35.3 |
| 1/4/100, the same server | 35.5 | 34.7 | 33.7 | 32.7 |
| 6,000 bytes on 0.7/2.5/80, TCP | 52.2 | 51.0 | 49.1 | 50.2 |
| 9,000 bytes in TLS 1.2 on 1/3.5/70, TCP | 32.4 | 31.9 | 29.4 | 29.6 |

A third is 3.1 MB at 8 KB. Any sooner, one pause could make a link seem to need a fold.

## Results

| Dialling at 75%, without the earlier fold, s | Before | After |
|---|--:|--:|
| 8 KB on 1/4/100, TCP | 39.5, 40.0 | 34.0, 35.0 |
| A POST of 7,000 bytes on 1/4.5/70, TCP, at a bank that stays open | 32.8 | 28.7 |
| 7,800 bytes on 1.2/5/90, which didn't fold | 25.6 | 25.0 |
| 6 KB on 2/10/150, TCP | 14.6 | 14.0, 14.3 |

We tuned on none of those.

| `phones`, with 100 borrowers | p95 | p99 | The slowest |
|---|--:|--:|--:|
| Before, one run | 24.7 | 39.8 | 47.6 |
| Dialling at 75%, three runs | 24.2, 24.5, 24.7 | 30.8, 31.4, 32.1 | 32.2, 31.6, 32.7 |
| **At 60%,** three runs | 23.5, 24.6, 24.4 | 32.2, 32.1, 32.5 | 33.7, 32.6, 34.0 |

Three runs of the old build on a quiet machine had a p99 of 37.1 to 39.2 s. The new one also has that day's cheaper test of the powers, which spares 0.1 MB, or 0.2 s.

## What stands in the way

We sampled the bytes that crossed the weak link without its pauses, for four borrowers. They took 24.8 s, of which their bytes need 20.6. Pauses add 22% to each row.

| The downlink is idle for | s | |
|---|--:|---|
| Three round trips, and slow start | 1.1 | |
| BBR's overshoot, its losses, and its draining of the queue | 0.8 | **We blamed the borrower's upload,** which fills the uplink's buffer just then. With 20 Mbit/s up, nine runs took 24.5 to 26.4 s all the same |
| BBR's two measurements of the round trip | 0.8 | A program can't turn them off, and the kernel's other choices collapse at 1% loss |
| The first circuits, once the bulk has ended | 0.4 | With the dial at 80%. Today's margin adds to it |
| The last five round trips | 1.1 | |

So the bytes and the round trips that no download can hide take 27 s, and not the 24 that we had counted without headers. TCP adds 3 s. It also has bad days: one borrower of 48 received 4.6 MB twice, and we didn't find out why. Another ran at half its rate for 7 s. **A p99 of 29 s needs about 2 MB fewer, or another transport.**

## The spare on a slow link

A link under 8 Mbit/s still tests its notary with a spare, once a minute. With three notaries in place of one, 2 KB took 0.6 to 0.9 s and 0.5 MB more on a plain 2/6/40. On TCP it took 0.3 to 0.6 s and at most 0.2 MB, there and on 1.5/7/70: a real reset drops what the plain link's buffers still deliver. On the weak link two borrowers of eight had one, and twenty with three notaries were no slower than twenty with one.

We changed nothing. A stricter test of the spare's dial would blame the borrower's link whenever a busy notary greets 60 ms late, and a borrower at a sick notary would then wait 20 s in place of 4. A lower threshold would leave it there for good.
