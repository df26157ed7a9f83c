# Our proofs beside TLSNotary's

Both fetch a 64 KB page from OpenSSL with a 2 KB request, from cold, with notary and bank behind one 20/100/40 link. These are medians of three alternated runs on three shared, busy cores, with no loss or slow start. The bytes include the page. 0.5.0's row is a later `bench --page 65536`, where 0.4.0 took 2.15 s.

| TLS | System | Wait, s | Up, MB | Down, MB | Notary's CPU, s |
|---|---|--:|--:|--:|--:|
| 1.3 | 0.5.0, cookie hidden | **1.43** | **0.36** | 11.6 | **0.16** |
| | 0.4.0 | 2.16 | 0.41 | 15.4 | 0.17 |
| | TLSNotary, all revealed | 18.4 | 42.5 | **0.59** | 1.3 |
| | TLSNotary, one byte hidden each way | 24.4 | 45.8 | 1.57 | 7.7 |
| 1.2 | 0.4.0, cookie hidden | **1.33** | **0.26** | 6.39 | **0.11** |
| | TLSNotary, all revealed | 17.0 | 38.0 | **0.59** | 1.2 |
| | TLSNotary, one byte hidden each way | 22.7 | 41.3 | 1.38 | 7.4 |

TLSNotary is 0.1.0-beta.2 in joint mode with its defaults. It signed no attestation, and its Merkle crate, unused here, was stubbed. Few cores hurt its rows with a hidden byte most, so compare with "all revealed". Both are native, and we haven't timed theirs [in a browser](../docs/performance.md#browsers).
