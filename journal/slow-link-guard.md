# A flood on a link that is slower than its setting

## The problem

[Deleting the discovery of a link's rate](link-default.md) left a notary that overfills a link below `bandwidth_mbit`, and loses sessions that it has admitted. The guard must also leave an idle notary open to hundreds of borrowers who are slow by themselves, or who read nothing.

**We built a guard, and took it out again.** It passed every simulation and hardly helped on real TCP, so the known issue stands. It is the notary's part of the commits from `a114c59d` to `67190359`.

## The trial

Each row is one run of `narrow.py --notaries 1 --mbit 100 --mtu 1500 --rate 12 --seconds 30`, with the default setting. Both ran at once, at a load of 100 to 150.

| | Attested | Admitted, and lost to a deadline | Median wait of the first 70 |
|---|--:|--:|--:|
| Without the guard | 188 | 36 | 55 s |
| With it | 189 | 26 | 77 s |

With the guard, nearly all 141 borrowers of the first ten seconds got a proof, slowly. About that many downloads are what its floor allows. We didn't trace why the rule on growth never bound. Our guess is that [real TCP isn't fair](link-window.md#real-tcp-isnt-fair): a new connection is fast for a moment on a full link too, and each such moment lifts the limit. The next attempt should start on `narrow.py`, and judge by the median download and not the fastest.

## The options

| | Verdict |
|---|---|
| Hold hellos while downloads average under some rate | Safe only at a rate below the slowest borrowers', where sessions take two minutes. Kept as a floor |
| Hold them while none is fast | Shuts a notary whose borrowers are all slow |
| Compare each download with its own best pace | One that is born in a flood was never fast, so the standard sinks |
| **Let downloads grow only while the link's rate follows** | Built. It estimates no rate and drains nothing, so it has no states |

The first three were judged on paper. The price of the last is that it stops the growth and never shrinks: sessions on such a link stay slow while the flood lasts.

## What the simulations taught

These are from a model in Python, with the default setting and 20 hellos a second. `link_tests.rs` agreed with the last version.

| Version | Result |
|---|---|
| No limit while the link delivers under 4 Mbit/s, so that a cut link isn't taken for a full one | At 10 Mbit/s no session ended. Seventy had started before the first acknowledgement of 128 KiB came |
| 20 downloads on trust, and the floor by each second's rate | The longest session took 360 s at 10 Mbit/s and 288 at 20. Acknowledgements come in bunches, and each bunch let more in |
| **The floor by a smoothed rate** | 195 s and 154 |
| The rate of a second with a fast download as the standard | With 4 weak borrowers a second, an idle notary closed: their growth never passed that rate. The standard is now taken two seconds later |

With sessions of 11.5 MB, the longest took 134 s at 50 Mbit/s, 41 at 100, 21 at 200 and 13 at 500, before the last change. That change made some runs at 200 Mbit/s a third slower. A link is steadier than the 10% that counts as a change only when it has many acknowledgements a second, so under 100 Mbit/s it is the floor that binds.

Among 4 weak borrowers a second, up to 13 hellos were held at some moment in 30 runs, and none long enough to be refused.

## Who could feign a full link

Anybody with tickets can open 21 sessions and read slowly. So a tenant or an address that alone makes the excess keeps out no other, and one fast download then lifts the limit. Two tenants, each with many addresses, can still hold a notary's newcomers for as long as their sessions last, and those go to other notaries.
