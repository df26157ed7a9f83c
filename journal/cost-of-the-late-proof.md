# What ending the leaks cost a borrower

A notary could time the borrower's hang-up, and so learn whether a hidden bound held. The lender's proof is now made only after the hang-up, so it no longer overlaps the attestation's round trip.

## Figures

Commit 1299a66f against 0.5.0, in turn, three times each on a quiet machine with 32 cores of an AMD EPYC. Each figure is the median wait of five cold proofs, in seconds, from `bench --notaries 1 --only tls13` on its ideal 20/100/40 link.

| Case | 0.5.0 | Now | Change of the median |
|---|---|---|--:|
| The whole body | 1.366, 1.387, 1.387 | 1.444, 1.459, 1.462 | +5% |
| `--reveal fields` | 1.570, 1.596, 1.636 | 1.704, 1.716, 1.734 | +8% |
| `--template 2` | 1.955, 1.958, 1.999 | 2.055, 2.073, 2.078 | +6% |
| `--method post` | 2.460, 2.466, 2.478 | 2.537, 2.550, 2.561 | +3% |

That is 70 to 120 ms. The two commits differ by all the other fixes too, and none was timed apart. The lost overlap explains about one round trip and an append. The wider search for secrets may be the rest.

## Options, none tried

| Option | Catch |
|---|---|
| Prove on another thread while the attestation is logged, and hang up without waiting for it | On one core, or in a browser's one worker, the proof still delays the hang-up |
| Hang up as the attestation arrives, from a task that outranks the proof | The same, unless the proof yields often |
| Always do the work of a met bound | A borrower who falls short waits for a proof that is thrown away |
