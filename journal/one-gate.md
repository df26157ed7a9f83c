# One gate before the steps that can't be undone

Each client and each step used to decide when a key exchange or a POST could begin. They now pass [one gate](../docs/spec/prove.md#the-gate).

## Confirming the id

| Option | Cost | |
|---|---|---|
| Before the admission | A round trip to the log's leader, in every session | |
| A new heartbeat that says "confirmed" | A change of the protocol, and older clients gain nothing | |
| The set-up's second flight waits | Nothing, unless the leader is farther than the borrower | Chosen |

## What counts as a sign of life

Bytes that are read after a pause of the borrower's may be old. A session from `prepare` is read by nobody until its request comes, so waiting for a fresh heartbeat would cost it 125 ms on average. The heartbeats that piled up are counted instead: each vouches for 250 ms, and only a notary that stopped early has too few.

## What the gate costs a POST

At a sound notary, no round trip and no wait: the request's tag has just come, or the heartbeats during the rest have. Through a relay, a POST already waited for the next heartbeat. A notary that is late holds it until its next byte.

## A wrong guess

Measuring the link in a wrapper around a template's whole proof made its future too deep for the compiler's default limit, in every program that spawns one. The fetches now measure it beside their own work.
