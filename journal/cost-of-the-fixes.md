# What the fixes since f39dc2b0 cost

f39dc2b0 and 88f1d0e5 ran alternately, three times each after a warm-up, on an idle 32-core EPYC virtual machine:

```sh
cargo build --release --workspace --bins
target/release/bench --notaries 1 --only tls13 --page 65536
target/release/bench --notaries 1 --only tls13 --page 65536 --method post
```

Each run made five cold proofs. The waits are its median, and CPU is for one proof.

| | f39dc2b0 | 88f1d0e5 |
|---|--:|--:|
| A GET's wait, s | 1.382, 1.392, 1.399 | 1.396, 1.407, 1.404 |
| Its notary's CPU, ms | 118, 124, 132 | 124, 134, 142 |
| Its log's CPU, ms | 108, 112, 126 | 114, 134, 138 |
| A POST's wait, s | 1.471, 1.474, 1.486 | **2.491, 2.487, 2.500** |
| Its notary's CPU, ms | 120, 132, 142 | 146, 138, 146 |
| Its log's CPU, ms | 114, 116, 142 | **224, 222, 254** |

Both upload 0.36 MB and download 11.5.

The POST's second matches [the rest after its rehearsal](bugs/rehearsal-spent-a-rate-limit.md), without which a rate limit
turns it away. We didn't bisect it. The log's further CPU may be only its idle work during the longer run, which we didn't
check. The GET's ranges overlap, and CPU drifted up through all runs.
