# The speed targets of 0.3.0

No circuit that we know halves one cold request. So 0.3.0 avoids the cost instead: it [does the handshake during the login](ready-sessions.md), [puts a template in one session](shared-sessions.md), and [ends a POST by a second request](end-of-response.md#the-marker). The musts for the first two were met. The third holds for only one kind of server, and the targets that had no design were all missed.

The figures are of 2e820b1, alternated three times with 0.2.0 (ee14c68) on an idle 32-core AMD EPYC (Zen 3) virtual machine. One small fix to the log, 357471f, came after. [performance.md](../docs/performance.md) has the commands. Ranges are of the three runs' medians.

| | 0.2.0 | Must | Aim | Measured | Met |
|---|--:|--:|--:|--:|---|
| Cold p99 of mixed methods and endings, s | 11.3 | 2.2 | 1.8 | 11.4 | **Neither** |
| The same, if the bank always ignores `Connection: close` | | 2.2 | 1.8 | 1.68–1.70 | Both, but a different measure |
| Two dependent requests, cold: MB down | 10.40 | 5.6 | 5.5 | 5.44 | Both |
| Their wait, s | 2.42–2.45 | 1.7 | 1.35 | 1.37–1.40 | Must |
| Six: MB down | 32.58 | 8 | 7.5 | 7.87 | Must |
| Their wait, s | 4.47–4.66 | 2.0 | 1.5 | 1.47–1.51 | Must; the aim in two runs of three |
| Two-request proofs a second on one core, against 0.2.0 | 1 | 1.8 | 2.4 | 1.91 (1.76–1.99) | Must, by the median |
| From the login's end, in five TLS modes, with 1 s of lead, s | 0.95–0.97 in TLS 1.2 | 0.35 | 0.25 | 0.19–0.25 | Both |
| With two dependent requests | 2.06, measured earlier | 0.7 | 0.5 | 0.23 | Both |
| With 8 KB on 2/10/100, and 3 s of lead | 3.31–3.34 | 0.8 | 0.65 | 0.61 | Both |
| With 2 KB on 20/100/220, and 4 s of lead | 4.55–4.56 | 1.3 | 1.0 | 0.91 | Both |
| Chromium to the review; to the proof, s | 1.6 to 2.1 | 0.6; 1.5 | 0.35; 1.0 | 0.37; 0.89 | Musts and the second aim, with 1.5 s of lead. **Neither** with none |
| The reference case, cold: wait, s | 1.30–1.33 | No worse | 1.1 | 1.32–1.34 | **Neither**, narrowly |
| Its round trips | 27 | 25 | 22 | 27 | **Neither** |
| Its notary CPU, against 0.2.0 | 1 | 0.87 | 0.65 | 1.02 (0.90–1.07) | **Neither** |
| Eight threads, against eight times one | 65–74% | 85% | 95% | 71–81% | **Neither** |
| Memory: the notary's a session, MiB | 23–24 | No more | | 21–22 | Yes |
| The borrower's | 41–42 | No more | | 44 | **No** |

Chromium's row is from [a busy machine](browser-wait.md), and wasn't alternated.

## Why each was missed

**The mixed p99.** The client learns whether a server stays open by rehearsing `HEAD /`. The test bank's `end=open` closes after that and stays open only after the page, so its POSTs still wait 10 s. Sending the marker always would cover that route, but would lose the proof wherever a route closes without saying so. We kept the measure as it was, and added `--end ignore` beside it. A first mix of 60 proofs drew only 4 such POSTs, and gave 1.61 to 1.65 s with `ignore`. The table has a mix of 200, which drew 25. Its median was 1.40 s against 0.2.0's 1.33, but only the new commit shared its machine with the second mix.

**The cold wait.** The medians were 1.33 s against 1.31. An earlier set of three at 01dd605 gave 1.34 against 1.29, and the new commit was slower in four of the six pairs, level in one and faster in one. So we take the loss as real. We didn't find its cause, nor that of the borrower's 2 MiB. The aim needed fewer round trips.

**Round trips.** We examined [three ways to remove one](ready-sessions.md#round-trips-from-cold-not-reduced). One was in place already, one gains nothing, and the third saves a trip in a stretch that is bound by its download.

**The notary's CPU.** Copying and clearing memory are 9.5% of its profile, but [no single copy is over 0.9%](notary-cpu.md#looking-for-copies), so we removed none. The ratio was 0.97 with twelve at once, and 1.11 on one saturated core. Runs of one commit differed by up to a third, so we read all three as no change.

**Eight threads.** The notary kept 7.4 to 7.8 of its 8 cores busy, so threads don't wait for each other much. But a proof took 113 to 128 ms of CPU there, against 76 to 102 on one core. The borrowers kept about 16 other cores of the same machine busy, so shared caches, memory or hyperthreads may be the cause. We didn't separate that from contention inside the notary, which needs the borrowers on other machines.

**The aims for templates.** A shared session costs about what one request of the same total size does: 1.38 s for two requests, against 1.33 for the reference case. So the wait's aim and the aim of 2.4 needed the savings in round trips and CPU that we didn't find. Six requests download 7.87 MB because each 1,000 bytes of request costs about 1 MB.

## The worse runs

The earlier set at 01dd605 had two-request proofs at only **1.73** times 0.2.0's rate (1.48 to 1.98 by pairs), which misses the must. It ran for 5 s with four borrowers at once, and the new notary was then only 78 to 91% busy. For the final set we gave both versions eight borrowers and 9 s, which kept it 97% busy or more. One pair of that set is still under 1.8.

Eight threads gave 67 to 95% in the earlier set, with 4 s runs in which the single core was 83 to 91% busy. They also made fewer proofs than 0.2.0's, 57 to 60 a second against 61 to 67, which the final set didn't repeat.

## A lead that is too short

Whatever the lead lacks is added to the wait, so the musts from the login's end hold only if the bank takes that long over a login. These are from 2d229c3, in three runs.

| Case | Lead, s | Wait, s |
|---|--:|--:|
| The reference case | 0.8 | 0.19–0.21 |
| | 0.5 | 0.50 |
| TLS 1.3 | 0.5 | 0.59–0.62 |
| AES-256 | 0.8 | 0.44–0.47 |
| 8 KB on 2/10/100 | 2 | 1.43–1.44 |
| 2 KB on 20/100/220 | 3 | 1.77–1.79 |

A login that outlasted the 15 s hold doubled the traffic, to 0.51 MB up and 12.61 down, and waited 0.95 to 0.98 s. `bench` can't abandon a login, so that waste is inferred and not measured: each session made for it is lost.
