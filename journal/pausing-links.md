# A link that pauses

This changes [sick-notaries.md](sick-notaries.md).

## The problem

On 1.5/6/120 with a pause of 0.9 s in every 5, a short request took 27 to 31 s and downloaded up to 17 MB. Its 10 MB need 16.4 s without pauses, and so 20 with them. A model that tested the fleet found that such borrowers set the p99 of phone traffic. Four faults added up:

1. A pause made the notary seem silent, so a spare was dialled. When the notary spoke again the spare went on, since 6 Mbit/s is under the rate at which a notary counts as slow.
2. The spare's dial had been held up by the same pause. Its allowance for slow start is twice its dial's time, so it could download a whole set-up without ever seeming slow itself. Nothing then blamed the link, and the next pause did it all again.
3. A pause during the comparison switched off the spare's test of speed.
4. A pause of over 1 s and two round trips lost the session, with all of its download and one of the login's three attempts.

**We had not expected the steady link to suffer.** On real TCP it wasted up to 2 MB, because BBR keeps the queue too short to give the link away by the spare's dial.

## What changed

| Rule | Fault |
|---|---|
| A doubt of silence ends when the notary is heard. A doubt of speed begins afresh, with its own dial | 1 |
| A spare's allowance follows the first session's dial, if they share a region. A dial that takes 1.5 times as long, and 100 ms, shows a queue on the borrower's link. It used to take twice | 2 |
| A spare that is silent together with the first session is dropped, and the link is blamed | 3 |
| Silence doesn't count while a dial to another notary is unanswered too, up to 9.5 s. A spare takes over from a silent notary only if it was heard during that silence | 4 |
| A doubt that ends before its dial, or that blames the link, uses up no patience | A frozen notary is left as soon after many pauses as after none |

The last row deleted the count of free doubts. The rules were built together, and have no figures of their own.

## Results

Each cell spans four borrowers with 400-byte requests and three notaries, on a busy machine. "Now" also has [the new gauge](far-paths.md) and two round trips fewer. The TCP links have a buffer of 150 kB.

| 1.5/6/120 | Before, s | MB | Now, s | MB |
|---|--:|--:|--:|--:|
| Steady | 16.4–16.7 | 10.3–10.8 | 15.9–16.3 | 10.1–10.5 |
| With 0.9 s in 5 | 26.6–30.7 | 14.9–17.4 | **19.0–21.6** | 10.5–11.2 |
| Steady, on TCP | 16.7–19.3 | 9.8–11.8 | 16.6–16.7 | 9.8 |
| With 0.9 s in 5, on TCP | 21.5–24.5 | 10.3–12.1 | **20.1–20.4** | 9.7–9.8 |
| With 2.5 s in 9, on TCP | Not run | | 21.6–23.9 | 9.7–9.8 |

## What failed

- We first wrote the shorter allowance over the spare's dial time. The seeded tests then found a hello that was dropped before its answer, since that time also says when a hello must be waiting in line.
- With only the first four rules, a pause of 3 s still lost the session. The spare that had shown up the link had doubled the patience, so the next doubt came after the notary was given up.

## What is left

- A link under 8 Mbit/s still pays for one test of speed a minute. That is up to 0.7 MB on the link of bytes, and under 0.1 on TCP.
- A borrower with one notary, or a template that needs several of one fleet, dials no spare. A pause of over 1 s and two round trips still costs it the session.
- Fewer bytes are the only way below 20 s.
