# Telling a slow borrower from one that holds a place

Progress is now what the borrower has acknowledged, and no longer what the kernel has taken: see [full-links.md](full-links.md#a-large-buffer).

## The problem

A session holds 10 to 65 MiB until its request is tagged. An honest borrower at 1 Mbit/s each way needs 55 s to get
there, and one that prepares ahead may rightly sit for minutes. A deadline that admits both lets anyone with a ticket
hold that memory for as long, for free.

## Options

Only the last was built. The figures for the others are arithmetic.

| Rule | What breaks |
|---|---|
| A deadline for each phase, alone | Silence holds a place for the whole 240 s |
| A timeout between reads | One byte every few seconds defeats it |
| A least average rate since admission | A fast start banks its credit: 8 MB at 32 KiB/s buys four minutes of silence |
| **A credit of at most 10 s, earned by bytes and spent by waiting** | A borrower that computes for over 10 s at a stretch is dropped |

The credit is spent only while the session waits for the borrower, so the notary's own queue is never held against it.
It is counted in ticks and not by the clock, so a notary that was paused doesn't wake up and drop everyone.

Progress is what the kernel has taken, and a send buffer can take megabytes at once and then look silent for half a
minute at 1 Mbit/s. `TCP_NOTSENT_LOWAT` keeps the unsent part to 256 KiB, which is 8 s at the least rate.

## Sessions prepared ahead

I first meant to give the hello a flag for them, with a longer deadline and a lower claim on room. A flag protects
nothing, since whoever wants to hold a place leaves it off. So every session may idle after its set-up, and one whose
credit has run out can be evicted. The cost to an honest borrower is a cold start. The first rule let any newcomer
evict, so a flooding tenant could throw out a small tenant's prepared session; since commit `8eb9ea9` nobody gives way to a tenant that
holds more.

## What slow links showed

I assumed that all bulk could be moved before the bank is dialled, which would make the handshake's 25 s safe on any
link. It can't: the weights of the borrower's check of the notary depend on the handshake, and are about 1.9 MB of
download for a 2 KB request (inferred from the time below).

| Up / down / round trip | Request | Wait | Handshake phase |
|---|---|---|---|
| 1 / 10 / 100 | 2 KB | 19 s | under 5 s |
| 1 / 1 / 100 | 2 KB | 55 s | 16.4 s |
| 1 / 1 / 100 | 16 KB | no proof | aborted at 25 s |
| 0.4 / 0.4 / 200 | 2 KB | no proof | aborted at 25 s |

The last two are clean aborts before a bank's 30 s, as promised, but they come after minutes of set-up. So the real
floor is about 0.65 Mbit/s down for 2 KB (later, 0.7 worked and 0.6 didn't), and not the 0.26 that the least rate suggests. The notary could refuse such a
link early, from the rate of its set-up; it doesn't yet.

## Heartbeats

A borrower that waits 20 s for a bank can't tell a dead notary from a quiet one, and TCP keep-alives are answered by the
kernel of a paused process. So the notary's socket thread sends four bytes every 250 ms when it has nothing else to say.
Borrowers send none: a browser's timers are throttled in the background, and a session that waits for the bank costs
too little to be worth reclaiming early.

## Three round trips

Choosing a notary by load seemed to need a round trip of its own, or a refusal that costs three more. TLS 1.3 lets a
server send data with its first flight, so the greeting, with the node's load and a sample of others, arrives before the
client has said anything. rustls does this only when it asks for no client certificate. Operators need one, so they are
told apart by ALPN and get other settings on the same port.

## A dead borrower and a slow bank

While the bank answers, a borrower has nothing to say, so a dead one held its place for the phase's 240 s, and a drain with it.

| Option | |
|---|---|
| A shorter phase | Fails the borrower whose bank is slow |
| TCP keep-alive, or a limit on unacknowledged bytes | Sees a dead host, but not a frozen process or a closed laptop behind a proxy, which acknowledges for it |
| A timer in the borrower | Every platform needs one, and browsers slow a background tab's timers |
| **The borrower answers every eighth heartbeat that it reads** | No timer and no change to the client: it lives in the connection. It shows that the reader itself runs |

The notary gives up after 15 s, and the farewell takes 3 more. An answer is accepted only against eight heartbeats sent, or a stream of four-byte frames could keep the oldest session, and so a compute thread, busy for nothing. A prepared session isn't held to this: nobody reads its link, and it already gives way when its room is needed.

## Hints that outlived their crowd

The count of refusals decays with a time constant of 2 s, but had no ceiling, so a crowd a hundred times beyond the longest hint kept that hint for 9 s more. The count now stops where the hint does. In the ledger's test, the hint is under 0.6 s four seconds after 100,000 refusals.
