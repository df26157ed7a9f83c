# What the fixes of 0.4.0 cost a plain proof

Each bug's file has its own cost. This is their sum for one cold proof in TLS 1.2, with `bench --notaries 1 --proofs 10 --page 65536`. Release
builds of 9107858 (0.3.0) and 8f18215e ran in turn, three times each, on an idle 32-core AMD EPYC virtual machine. Every run is listed.

| | 0.3.0 | 8f18215e |
|---|--:|--:|
| Median wait, s | 1.330, 1.353, 1.371 | 1.334, 1.347, 1.373 |
| Up, down in MB | 0.26, 6.33 | 0.26, 6.33 |
| Notary's CPU a proof, ms | 97, 106, 115 | 99, 104, 109 |
| Notary's memory a session, MiB | 21.7, 22.0, 21.8 | 24.6, 23.0, 23.4 |
| Borrower's CPU a proof, ms | 414, 447, 472 | 424, 448, 482 |
| Borrower's memory, MiB | 43.7, 43.7, 43.4 | 47.1, 47.8, 46.8 |
| Log's CPU over the run, ms for each proof | 76, 81, 92 | 91, 97, 106 |

The wait and the traffic are unchanged. The borrower needs 3 MiB more, and a nearly idle log a fifth more processor time. We didn't look for
which fix causes either. A fleet under load wasn't measured again.

## After 0.4.0: consent, verdicts and the log's recovery

Release builds of 74d81718 and e57a57f1 were run in turn on 32 cores, three times, with `bench --notaries 1`. These are the median waits of each run, in seconds. The host was busy in the second and third rounds.

| Case | 0.4.0 | With the fixes |
|---|---|---|
| `--only tls13 --proofs 5` | 2.08, 2.17, 2.14 | 2.09, 2.17, 2.16 |
| `--reveal fields --proofs 5`, in TLS 1.2 | 1.45, 1.57, 1.54 | 1.46, 1.61, 1.57 |
| `--link none --page 8000000 --proofs 2`, shown whole | 3.78, 3.69, 4.54 | 4.07, 5.80, 4.75 |

Traffic and round trips are unchanged. A large page that is shown whole waits about 0.3 s longer, probably since it is now searched for codes.
