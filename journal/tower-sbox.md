# The tower S-box

**We built it, took it out, and [brought it back](#bringing-it-back) for long requests from cold.** It costs ten round trips, loses in every prepared case, and must be chosen before the client has measured its link. The first trial is commit `ac7afe2`.

Links are Mbit/s up and down, then the round trip in ms.

## The problem

That case took 13.2 s, and 10.4 s of it was [13 MB of download](slow-links.md). The [table S-box's masks](../docs/spec/aes.md#the-table-s-box) are 63 bytes for each of 69,000 S-boxes, a third of the whole.

## The design

In the AES field, 1/x is x¹⁶ times the inverse of the norm x¹⁷, and the norm lies in GF(2⁴). Zero goes to zero. Each S-box has the committed random byte r as before, and two more shared masks of four bits, s and t. A round is three flights, both ways at once:

| The parties open | Then each has a share of | From shares, made ahead, of |
|---|---|---|
| x + r, which commits x | The norm n: it is linear in r, but for r's own norm | r¹⁷ |
| n + s | z = 1/n, a public sum of s's monomials | Those monomials, up to degree 3 |
| z + t | z·x¹⁶, and so S(x) | t·r¹⁶ |

Our first sketch had both parties offer, for 8 bytes up and 12 down. Since silent OT the download is the limit and the upload is dear, so here only the notary offers. The borrower's shares of r, s and t are its random committed bits, and so its choices, and it sends nothing in the set-up. The notary sends a byte against each bit of r (a nibble for the norm, and its t), a byte against each bit of t, and six bits against each bit of s.

| For each S-box | Table | Tower |
|---|--:|--:|
| Set-up, bytes down; up | 63.25; 2.75 | 15; 0 |
| Rounds, bytes each way | 1 | 2 |
| The borrower's committed bits; the notary's | 30; 8 | 16; 8 |
| Flights a round | 1 | 3 |

The constraints, both checks and the fold are unchanged. The linear test of a round is challenged with the next round's second flight, and its download is spread over three flights, so that the extra round trips hide behind it on a slow link.

A form with two flights, which multiplies s's monomials by r ahead, would take about 37 bytes by our count. That is half the saving for half the round trips, so we didn't build it.

## Numbers

One build had both S-boxes, and `BLINDNOTARY_TRIAL=tower` chose the new one. The command was `bench --notaries 1 --warmup 1 --proofs 3 --link L --request R`, with or without `--prepared`. The two ran alternately, three times each, up to ten cases at once on an otherwise idle 32-core EPYC without AVX-512. Cells give the best and worst run's median. Every proof verified, and no single proof was more than 0.05 s above its run's median.

| Link, request | | Table, s | Tower, s | Table: up, down in MB | Tower | Table: notary's ms | Tower |
|---|---|--:|--:|--:|--:|--:|--:|
| 20/100/40, 2 KB | cold | **1.28–1.30** | 1.67–1.72 | 0.26, 6.33 | 0.22, 5.44 | 87–90 | 90–100 |
| | prepared | **0.96–0.98** | 1.37–1.40 | 0.26, 6.33 | 0.22, 5.44 | 90–107 | 93–103 |
| 5/20/80, 4 KB | cold | **4.26–4.28** | 4.31–4.32 | 0.39, 8.50 | 0.31, 6.69 | 127–153 | 113–133 |
| | prepared | **2.07–2.08** | 2.88–2.90 | 0.75, 8.71 | 0.67, 6.90 | 187–203 | 177–190 |
| 2/10/100, 8 KB | cold | 13.15–13.19 | **8.98–8.99** | 1.35, 13.05 | 0.48, 9.14 | 310–337 | 180–200 |
| | prepared | **3.32** | 4.45–4.46 | 1.35, 13.05 | 1.19, 9.54 | 307–330 | 280–290 |
| 10/10/50, 5,000 bytes | cold | 8.03–8.06 | **6.45–6.47** | 0.46, 9.40 | 0.37, 7.25 | 147–173 | 133–147 |
| | prepared | **1.94–1.95** | 2.33–2.34 | 0.90, 9.66 | 0.80, 7.51 | 213–237 | 203–220 |
| 100/1000/150, 1,500 bytes | cold | **3.63–3.65** | 5.14–5.16 | 0.19, 5.75 | 0.17, 5.08 | 77–87 | 77–87 |
| | prepared | **3.08–3.09** | 4.59 | 0.19, 5.75 | 0.17, 5.08 | 83–97 | 83–87 |

The notary's memory for a session is within a few MiB either way. We didn't time a browser or a lossy link, and the shaper has no slow start.

### Not all of the gain is the tower's

On 2/10/100 the client finds the table's set-up slow, so it completes and [folds](../docs/spec/aes.md#the-folded-test) it before dialling the bank. The tower's set-up stays under that gauge's 2 s. The words `unfolded` and `unsettled` in the variable separate the two effects:

| Cold, 8 KB | Table, s | Tower, s | Table: notary's ms |
|---|--:|--:|--:|
| 2/10/100, as the client decides | 13.15–13.19 | 8.98–8.99 | 310–337 |
| Never folded | 11.96–11.98 | 8.98–9.00 | 207–240 |
| Never completed before the dial | 11.34 | 8.98–8.99 | 200–217 |
| 1/4/100, as the client decides; one proof a run | 28.76–28.80 | 23.13–23.15 | 330–350 |
| Never folded | 27.09–27.10 | 20.35–20.37 | 220–270 |
| Never completed before the dial | 26.58–26.61 | 19.95–19.96 | 220–250 |

So the tower's own gain on 2/10/100 is 2.4 s, and the other 1.8 s are the price of an early gauge. We hadn't expected that. From cold, the fold only moves bytes ahead of the dial, and adds some. It is needed only where the bank would otherwise give up, as on 1/1/100.

On a busy machine, in one run of three proofs from cold with 8 KB, the tower took 1/1/100 from 107 to 78 s. On 2/10/100 it took TLS 1.3 from 20.2 to 17.7 s, and AES-256 from 23.1 to 20.1 s.

## Could a client choose?

It knows whether it is preparing, and a prepared session should always have the table. From cold, the tower spares about 430 bytes of download for each byte of the request. It wins if those take longer than ten round trips, and that rule names the winner in every case that we timed:

| Cold | Spared download, s | Ten round trips, s | Table, s | Tower, s |
|---|--:|--:|--:|--:|
| 2/10/100, 16 KB | 5.5 | 1.0 | 20.86–20.88 | **17.20–17.22** |
| 2/10/100, 4 KB | 1.44 | 1.0 | 7.83–7.84 | **7.23–7.24** |
| 2/10/100, 2 KB | 0.71 | 1.0 | **6.23–6.25** | 6.37–6.38 |
| 2/10/100, 600 bytes | 0.26 | 1.0 | **5.26–5.28** | 5.91–5.92 |
| 5/20/80, 8 KB | 1.40 | 0.8 | 6.04–6.05 | **4.99–5.00** |
| 8/50/60, 8 KB | 0.56 | 0.6 | **2.88–2.89** | 3.00–3.03 |
| 20/100/40, 8 KB | 0.28 | 0.4 | **1.70–1.72** | 1.91–1.93 |
| 100/1000/100, 8 KB | 0.03 | 1.0 | **2.62–2.65** | 3.62–3.64 |
| 50/50/15, 2,500 bytes | 0.18 | 0.15 | 1.33–1.34 | **1.22–1.25** |

But the rule needs the link's rate. The S-box fixes the number of committed bits, so it belongs in the hello, when the client has seen round trips and no bulk. 2/10/100 and 100/1000/100 look alike then.

| Way to choose | Result |
|---|---|
| By size alone: cold, and above about 6 KB | Possible today. At 8 KB it gains 2.4 and 1.0 s on the two slow links, and loses 0.1 to 1.0 s on the three fast ones. It shortens the longest waits at the others' expense |
| Make committed bits for the table, and choose once the first bulk has been timed | Not built. The notary offers its masks before it hears from the borrower again, so they would wait a round trip. At 8 KB the tower would also pay for 0.27 MB of unused trees. On real TCP that first bulk is in slow start, so a long fast link would look slow, and that is where the tower loses most |
| Remember an earlier session's rate | A cold start is usually a new process or page, with no earlier session |

## What a security argument would still need

The experiment has had no review. Its tests compare both key sizes with a standard library, and falsify the notary's strings, its announcements and either party's nibbles: each lie is caught or changes no output. With the tower chosen, the session's tests pass, cheaters included, except the two that pin the table's bytes and flights.

1. **The new openings.** Unlike r, s and t are not on the list of constraints, and the notary's shares of them aren't committed at all. The ordering rule's exemption for one-time masks must be shown to cover them. A party's share of s hides its second message and enters its third, which t hides, so the argument must go in that order, against a party that speaks last in each flight.
2. **Masks that are also choices.** The borrower's s and t select the notary's strings, so false strings make errors depend on them, and with the openings on n and z. That must be shown to give no more than the [present guess](bounded-leak.md) that stakes the session. The errors are no longer additive, since a false norm goes through the inversion.
3. **Nothing reacts.** No party may stop or branch on a nibble. A zero norm would show that x is zero, and it is never opened unmasked.
4. **The earlier seed.** A round's seed now follows the next round's commitments by one flight. A test checks that order, and [engine.md](../docs/spec/engine.md#the-sealed-request) would have to argue it.
5. **Pads.** Two more hashes, whose transfers show at most 8 bits each. The bound on a search for Δ needs restating, and a test that no bit of a pad serves twice.
6. **Time.** The code indexes its tables by public values only, but hasn't been through the [timing check](../docs/spec/testing.md#secrets-and-time).

## Why we first kept one S-box

Keeping both asked for a client that chooses well, and a gain that pays for the code. The code is 390 lines beside the table's, with about 110 more in the engine and the session, a second argument, and every cheater test run twice. The gain is at most about a quarter of the wait. It passed half a second only for a borrower who at once starts cold, sends 4 KB or more, and has 20 Mbit/s or less. Preparing takes the same borrower to 3.3 s, and templates send only the cookies that matter.

The better next step, [since taken](slow-links.md#when-a-cold-start-settles), was a second threshold in the gauge, so that a cold start folds only when the bank's limit requires it. By the table above that is worth 1.2 s and a third of the notary's time on 2/10/100, or 1.8 s if the set-up also rides with the handshake. The aim of 9 s stays missed. If cold starts with large requests turn out to set a real fleet's 99th percentile, restore the commit and choose by size.

## Bringing it back

Real requests have 2 to 8 KB and use TLS 1.3, and the slowest cold starts set the 99th percentile. So we choose by size: above 5,120 bytes, and only from cold. That threshold comes from the tables above, where 4 KB was level on 5/20/80. We didn't tune it again.

| Cold, TLS 1.3 | 0.4.0 | Towers alone | With fourteen compressions and [cheaper arithmetic](cheaper-arithmetic.md) |
|---|--:|--:|--:|
| 6 KB on 8/30/70, s | 6.20 | 5.54 | 4.71 |
| Its MB, both ways | 20.2 | 17.3 | 13.6 |
| 8 KB, MB both ways | 22.4 | | 14.95 |
| 8 KB on 20/100/40, s | 2.45 | | 2.23 |

[The specification](../docs/spec/aes.md#the-tower-s-box) argues the first five of the six points. The sixth found a real fault. Under memcheck, the lookup that was meant to take constant time branched on each bit of a party's share of r: LLVM had compiled `select_unpredictable` between a loaded entry and zero to a jump. It now takes its masks from arithmetic. No released program had that code.

The first trial gave each flight its own share of the bulk. One pace for all thirty flights is simpler, and is what the figures above have.
