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

## Where the time goes

A profile of the reference case after its hang-up, with about two free cores. It has about 95 ms in all.

| ms | Step | Depends on the page? |
|--:|---|---|
| 8 | Listing the request's secrets, and building their search | No |
| 4 | Searching the page, and hashing the claim | Yes |
| 12 | The prover's random expansion | No |
| 60 | The constraints, in parallel | Yes |
| 10 | The prover's own check, and the file | Yes |

## Options

**None won the time back.** In TLS 1.3 the shorter session [makes up for it](session-waits.md), and in TLS 1.2 it doesn't.

| Option | Verdict |
|---|---|
| Expand the prover's randomness on another thread during the session, as a browser does | Tried. In three alternating runs on six cores, 1.49, 1.50 and 1.54 s became 1.55, 1.52 and 1.56. It also took 65 ms more of the processor and 13 MiB, since it can't know which of two sizes the proof will need |
| Prove on another thread, and hang up without waiting for it | Not built. A notary can withhold the attestation and time how soon the borrower reacts. With every core busy that takes up to a scheduler's slice, which shows over a quiet link |
| The same at idle priority | Not built. A thread can't take its priority back without privilege, so a busy machine would starve the proof |
| Close the writing half, prove, and only then read | Not built. The notary fills the receive window, and sees it open when the proof ends |
| Overlap only proofs that test nothing hidden | Not built. Their time still shows whether a selector matched, and it would help the benchmark's proof but no template's |
| Keep exactly one thread busy until the hang-up, with the serial steps or with spinning | Not built. It seems sound, but can hide only the first 12 ms, and spins for as long as a notary stalls |
| Always do the work of a met bound | Not built. A borrower who falls short waits for a proof that is thrown away, and two runs of different data don't take the same time |

What remains is a faster proof, and listing the request's secrets ahead.
