# The slowest borrowers' wait

[performance.md](../docs/performance.md) has the figures and their method. This is why the session has its present shape, and which targets it misses.

## The problem

On 2/10 Mbit/s an 8 KB request waited 25.8 s, and 17.6 s of that is the time that its 4.40 MB take to go up. With 3% loss and CUBIC, the reference case took 8.3 s, since the borrower's window never opens. A notary sends with BBR on a wide link, so a byte down is worth five to ten bytes up. Every choice below trades that way.

## The S-boxes' masks

[Silent OT](silent-ot.md) removed the upload for committed bits. That left the masks as the largest upload.

| For each S-box | Down, bytes | Up, bytes | |
|---|--:|--:|---|
| Both parties offer, as before | 33 | 33 | The upload grows with the request |
| The notary offers a whole shifted table | 128 | about 0 | By count, over 1 MB more down at 2 KB |
| **The notary offers two halves of 4 bits, and their product** | 63.25 | 2.75 | 22 more committed bits |
| [A tower of smaller fields](tower-sbox.md) | 15 | 0 | Three flights a round, and a byte more each way in them. Built, and taken out |

The third is [the one in use](../docs/spec/aes.md#the-table-s-box). With silent OT it took the reference upload from 1.55 to 0.26 MB. The tower S-box was meant for 2/10 from cold, where we have 11.4 s against a target of 16.5 and an aim of 9. That case is now bound by 12.6 MB of download, which takes 10.1 s. The tower took it to 9.0 s, but its ten more round trips lose on fast links and in every prepared session.

## The chain

| Change | Why |
|---|---|
| The test of AES goes in stages, each behind the next round | Its download used to start after the last round, while the bank waited |
| [The folded test](../docs/spec/aes.md#the-folded-test) | It moves seven eighths of that download into a prepared set-up |
| [The ciphertext is sealed](../docs/spec/engine.md#the-sealed-request), and opened by the equality test | It takes a round trip off the end |
| Powers of the tag's key by Karatsuba's method | 6.70 to 6.59 MB both ways |
| A notary's short post no longer sets off a top-up of the bulk download | Short messages had queued behind it |

Together they took the reference case from 1.44 s, with silent OT and the masks alone, to 1.25.

**We expected the fold to win everywhere.** At 2 KB, prepared, it cost the notary 105 ms and the borrower 0.46 MB up, and the stages already hide that much download. So a session folds only when it is settled before the dial and its capacity is above 3,072 bytes. On 2/10/100 with 8 KB the prepared wait is 3.3 s, from 6.2.

## When a cold start settles

A set-up whose steps passed 2 s used to hang up on the bank, settle, fold and dial again. From cold that only adds bytes and round trips, [as the tower's trial showed](tower-sbox.md#not-all-of-the-gain-is-the-towers). Its one use is to shorten the bank's wait, from the last dial to the request.

| Once the steps are slow; one run with 8 KB | 2/10/100: borrower's wait, s | Bank's | 1/20/60: borrower's | Bank's |
|---|--:|--:|--:|--:|
| Settle, and dial again | 13.4 | 2.9 | 13.2 | 2.2 |
| Keep the connection | 11.6 | **10.5** | 8.0 | 7.2 |
| Dial again at once | 11.5 | 7.9 | 8.0 | 4.2 |

We had expected to keep the connection, but that passes the 10 s that some servers allow. A second dial is nearly free, since it hides behind the bulk: only on 5/10/300 did it cost more than 0.2 s, and there 0.6. So the client still hangs up at 2 s, and settles only if it forecasts over 9 s for the bank.

The forecast (`crates/client/src/session/gauge.rs`) is the rest of the download at the steps' rate, or 24 round trips if those take longer, and then 4 round trips more. In twelve further cases, with round trips up to 310 ms and every suite, it was at most 0.3 s short.

The command was `bench --notaries 1 --replicas 1 --warmup 0 --proofs 1 --link L --request R`. One build had both rules and noted the times of the dial and the request. Cells give the range of three runs, with 24 at once at a load of 50 to 60 on 32 cores. We tuned on the first four rows and on none of the others.

| Link, request in bytes | Wait, s: before | Now | Bank's wait, s: before | Now | Notary's ms: before | Now |
|---|--:|--:|--:|--:|--:|--:|
| 2/10/100, 8,192 | 13.3–13.4 | 11.4 | 2.9 | 8.0 | 300–330 | 210–250 |
| 10/10/50, 5,000 | 8.1 | 8.1 | 7.6 | 7.6 | 160–170 | 150–170 |
| 1/20/60, 8,192 | 13.0–13.1 | 7.7–7.8 | 2.2 | 4.2 | 290–330 | 190–220 |
| 2/10/100, 16,384 | 21.0–21.1 | 21.0–21.2 | 3.6–3.7 | 3.6–3.7 | 470–510 | 500–550 |
| 1.5/12/70, 7,000 | 8.6–8.7 | 8.6–8.7 | 7.9–8.0 | 7.9–8.0 | 170–190 | 190–210 |
| 6/25/30, 16,000 | 7.3–7.4 | 7.2–7.5 | 6.8–6.9 | 6.7–7.0 | 300–360 | 320–360 |
| 3/8/150, 5,500 | 13.5–13.6 | 11.6–11.7 | 3.5–3.6 | 8.0–8.1 | 230–250 | 160–210 |
| 0.8/15/45, 3,500 | 9.9–10.0 | 9.9–10.0 | 1.7–1.8 | 1.7 | 180–190 | 170–210 |
| 2/14/220, 9,000 | 14.2 | 10.4–10.8 | 4.8 | 7.2–8.9 | 280–330 | 220–240 |
| 4/18/90, 6,000, TLS 1.3 | 9.8–11.0 | 9.8–9.9 | 2.8–6.9 | 6.9 | 210–350 | 220–250 |
| 2/25/60, 7,000, AES-256 | 11.0–11.3 | 8.9–9.0 | 2.5 | 5.8–5.9 | 370–410 | 250–300 |
| 1/4/100, 8,192 | 28.8–28.9 | 28.8 | 4.7 | 4.7 | 310–360 | 320–340 |

The steps on 2/14/220 and 4/18/90 take just 2 s, so their runs fell on both sides of it. The 8.9 s is a run that stayed under.

The price is less room for a link that slows down after the steps. We stalled stock servers on loopback to see how much there is:

| Seconds until it hangs up | After the hello | After the handshake |
|---|--:|--:|
| nginx | 60 | 60 |
| Apache with mod_reqtimeout's defaults | 60 | 20 |
| HAProxy with Debian's timeouts; with `timeout http-request 10s` | 50 | 50; 10 |
| Caddy | Over 63 | Over 63 |

The request follows the handshake by at most 1.4 s in these runs, so a link must fall to about a fifth of its rate before one of those refuses. A server that allows 10 s in all leaves only a tenth.

What is left:

- **A weak uplink can look like a weak downlink.** The client can't tell which held up the steps, and assumes the worse. So 0.8/15/45 still settles.
- **Steps under 2 s get no forecast, as before.** TLS 1.3 with 2 KB on 2/10/100 keeps the bank for 10.8 s that way. Settling there would slow every such borrower for the few servers that allow 10 s.
- **The shaper has no slow start or loss.** Slow start makes the steps look slower, and so errs toward settling. We didn't time the rule over real TCP.

**10/10/50 with 5,000 bytes has nothing for the client to gain.** Its steps take 1.8 s, so it never settled. From their end to the request, 7.12 MB come in 5.75 s, which is 99% of the link's rate. The rest of its 8.1 s is 0.2 s for the dial and admission, 0.07 s until the bulk starts, and 0.35 s for the page, the commitment and the attestation.

## The targets

| | Target | Measured | |
|---|--:|--:|---|
| Reference case, cold | 1.35 s | 1.22 to 1.26 | 1.31 to 1.33 without AVX-512 |
| Prepared | 0.98 s | 0.93 to 0.95 | 0.97 to 0.984 without AVX-512 |
| Up; both ways | 0.85; 6.6 MB | 0.26; 6.59 | |
| 1% and 3% loss | 2.4; 4 s | 1.9; 2.5 | |
| p99 at 70% of capacity | 2.2 s | 1.9 to 2.05 | Two notaries on one machine for 20 s. Not repeated on a fleet, where [it was worse](scale.md#on-separate-machines-it-still-misses) |
| 5/20/80, 4 KB | 4.8 s | 4.3 | |
| 2/10/100, 8 KB: cold; prepared | 16.5; 3.6 s | 11.4; 3.35 | |
| 2/10/100, 600 bytes, prepared | 2.9 s | 2.6 | |
| 1/1/100, 8 KB | A proof | A proof, in 107 s | One run. The bank is dialled again after the set-up |
| Prepared sessions on 200 notaries | 15,000 | 15,200 | For 100 s. One notary held 330 for 5 minutes |
| Notary's CPU | 60 ms | 66 to 81 | **Missed**. 2d25561 took 61 to 71 in the same runs |
| Notary's memory, alone; 12 at once | 21 to 22; 15 MiB | 22 to 23; 14 | **Missed** alone, by 1 MiB |
| Borrower's memory | 36 to 38 MiB | 45 to 46 | **Missed** |
| Chromium, cold; four times slower | 1.9; 4.2 s | 3.1; 7.9 | **Missed**, on a processor without AVX-512: see [browser-worker.md](browser-worker.md) |
| A POST to a server that stays open | 1.2 s | 10 | **Missed**: see [end-of-response.md](end-of-response.md) |

## The notary's CPU

The session makes 1.18 million committed bits where it made 0.68, and each costs 11 ns on the busy machine. Even an idle Zen 5 varies by a quarter with its host's other tenants, and there the cost rose by 8 to 15%. On a quiet processor without AVX-512, the cost rose from 78 to 100 ms, and two notaries' capacity fell from 32 to 24 proofs a second. So the shorter waits cost an operator a quarter to a third more cores.

| Tried | Result |
|---|---|
| Vector row sums, prefetching in both shuffles, aligned leaves, sums in registers, and outputs passed on in runs | 33.6 to 11.3 ns an OT |
| Folding only where it pays | 105 ms avoided for prepared 2 KB requests |

The profile is now flat. Silent OT's kernels take about a fifth of the notary's time. Clearing and copying take about a seventh: some 100 MB a session, of which 29 are wiping the code's workspace seven times.

| Not built | By our estimate | Why not |
|---|---|---|
| Keep wiped workspaces for the next draw | 2 ms | 4 MiB for each thread |
| Keep the first pass's leaves | 3 ms | 19 MB a session |
| The old extension for the notary's own bits | a few ms | 0.8 MB more down, which misses the target for traffic |
| Choose the old masks and extension on a fast uplink | Back to 54 ms for those borrowers | Two protocols to review and keep |

## Memory

At first a batch of silent OT was made whole, so a party held a workspace of 4 MiB and up to 2 MiB of unread outputs for each direction. Smaller batches have a worse bias. Under a steady load at 70% of capacity, a session took 9.4 MiB where it had taken 7.4. Freeing a batch's working memory as its outputs appear brought that to 7.6, a lone session from 28 to 22, and the borrower from 50 to 45, and made each batch 3 to 10% slower.

The borrower's peak first rose to 65 MiB. Most of that was glibc: once a mapped block of 4 MiB is freed, it serves such blocks from its heaps and keeps them. Fixing the threshold at 1 MiB gives 50 MiB. At 256 KiB it gave 47, for 15 ms more wait.

## The browser

[Faster products](portable-kernels.md) took a cold start in Chromium from 4.3 to 3.4 s at a load of about 40, and [a faster lender's proof](proving-speed.md) to 2.7. The session alone takes 1.8 s, or 4.3 when four times slower, so neither target is in reach by speeding up the proof further. A cheaper generator for OT would save about 0.1 s. 2d25561 took 2.8 and 8.4 s on a quieter machine. We have no alternating runs against it, so we claim no gain in a browser on this link.
