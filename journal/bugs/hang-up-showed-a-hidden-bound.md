# The borrower's hang-up showed whether a hidden bound held

**Found by** a model that read the protocol, and then measured.

**Cause.** A lone session made the lender's proof while it waited for its attestation, and hung up once it had both. A page that misses its bound fails before the slow part of that proof. So the time from the attestation to the hang-up told a notary the answer, with no cheating at all.

**Measured** at a TCP proxy in front of a real notary, from the notary's last message to the borrower's close. The template had one `at_least`, and each cell is the range of five alternated runs. The machine's load average was 110 for 0.5.0's release build, and 60 for the test build that has the fix, so all times are high.

| Page | 0.5.0, met | 0.5.0, unmet | Now, met | Now, unmet |
|---|--:|--:|--:|--:|
| 32 KB | 277–530 ms | 1–6 ms | 1–2 ms | 1–4 ms |
| 1 MiB | 2,561–3,350 ms | 4–24 ms | 1–4 ms | 1–5 ms |

| Option | Verdict |
|---|---|
| Give the proof a constant time | Not built. An unmet bound would cost a whole proof, and every other way for a draft to fail would have to be padded too |
| Prove on another thread, and hang up without waiting for it | Not built. That proof uses every core, and a browser has only one. A notary that withholds its attestation could still time the heartbeats' answers, or the failover |
| **Begin the proof once every connection is closed** | Chosen. It deletes the early proof, and the restart of a head start that a lost session had used up |

Two more waits of the same kind were in the npm package, by reading. A relay's spare connections were closed only when the call ended, and Node left a WebSocket half open for up to a second, on a timer that the proof held up.

**Cost.** The proof and the preview no longer overlap the last round trip, in which the notary checks the borrower and logs the attestation. A browser's call without a preview never had that overlap. We didn't time this on a shaped link. Work that doesn't depend on the page, such as the head start, may still run early.

**What is left.** A notary that serves a second call from the same process, beside the first or right after it, can time the first one's proof.

**Tests.** `prove/timing.rs` checks the order of events, and no time.
