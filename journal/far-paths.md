# Far paths

This changes the gauge of [slow-links.md](slow-links.md#when-a-cold-start-settles).

## The problem

At 240 ms on real TCP, a 2 KB request took 8.7 s and a 6 KB one 13.7, against 5.8 and 8.1 on a link without slow start. The set-up's first megabytes take seven round trips there, while the window doubles. The gauge called any set-up of over 1.5 s slow, hung up on the bank, and often downloaded everything before it dialled again. And a long request always had towers, which trade ten round trips for bytes.

## The gauge

| Option | Verdict |
|---|---|
| Delete it, and hold back the client's last flight, for which stock servers wait 50 s | Not built. A server that allows 10 s in all would then cost each slow borrower a counted session, and one with a PIN has only one |
| Allow six round trips for slow start | Not built. The true number depends on the rate that is being measured, and six would make 2/10/150 look nearly twice as fast |
| **Measure only the second half of the set-up's bytes** | Chosen. A slow link has left slow start by then, and a fast one is already faster than matters |

The timer is gone. One forecast, with the time that the bank has already waited, now chooses among carrying on, dialling again and downloading first. Downloading first is never chosen where round trips bind, since it would only add some. The choice is still made before the key exchange's question, which consumes the session, so no second question can follow a second dial.

A first version judged a slow link once, after the trees. That took 2 KB on 2/10/100 from 10.3 s to 10.8, so a link that fails the forecast now gets one more step and is judged again.

## The plan

The offer fixes the S-boxes and the circuits, so they are chosen before any rate is known. Tables and a chained schedule save ten round trips at 6 KB, for 3.6 MB.

| Option | Verdict |
|---|---|
| Choose after the gauge | Not built. The plan fixes the number of transfers, and the circuits are garbled at the admission |
| Time a padded greeting | Not built. BBR paces a first window at three windows a round trip, which is 8 Mbit/s at 40 ms on any link. It would have worked only on our link of bytes |
| Assume a fast link whenever the notary is near | With 8 KB on 20/100/40 it gained 0.08 s, for 1.3 MB. That would cost 10/10/50 a second |
| **Assume 50 Mbit/s if the round trip is the distance's doing** | Chosen: from 200 ms, or from 120 if the bank is at most half as far |

The round trip is the shorter of the dial's two, since a loss or a pause would make a weak link look far. A link that is both slow and far pays for the guess, but the new gauge gives that back: on 2/10/240 with TCP, 2 KB took 16.4 s against 0.5.0's 16.6, and 6 KB 18.4 against 23.0.

The bank's connection now opens with the hello to the notary. Its own hello then leaves with the admission, and its answer is there when the trees are. We open it only for a fetch's first hello, and keep it for a second, so a fleet's refusals don't reach the bank.

## A larger first window

`bench --initcwnd`, with 2 KB unless stated. Figures are single proofs on a busy machine, in seconds, and a range spans three.

| Link, on TCP | 10 packets | 32 | 100 |
|---|--:|--:|--:|
| 20/100/240 | 7.20 | | 6.81 |
| The same, 6 KB | 8.04 | | 7.59 |
| 20/100/240, once messages overtook the bulk | 6.83–6.91 | | 5.99–6.02 |
| The same, 6 KB | 6.81–7.13 | | 6.16–6.25 |
| 20/100/120 | 4.21, 4.59 | 4.04, 4.34 | 3.97, 4.67 |
| 8/30/70 | 4.23, 4.29 | 4.14, 4.19 | 4.13, 4.32 |
| 5/20/80 with 0.5% loss | 6.00, 6.05 | 5.82, 5.93 | 5.76, 6.08 |
| 1.5/6/120 | 18.7, 18.9 | 18.6, 19.1 | 19.1, 19.2 |

It saves about three round trips at 240 ms, and saved half of that while the bulk went in flights. The weakest link loses up to 2%. A program can't set it for its own sockets, so it is advice to operators.

## What is left

A slow link must either dial at once or download everything first, which also folds the test and leaves the handshake's round trips with nothing to hide behind. With 6 KB, 2/10/150 takes 12.0 s where the forecast just allows a second dial, and 16.7 s on TCP, where it just doesn't. A step that asks only for more of the bulk would let the borrower dial when 9 s are left.
