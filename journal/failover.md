# Choosing a notary, and leaving one

[choosing.md](choosing.md) has replaced the section "Choosing". [sick-notaries.md](sick-notaries.md) adds slow notaries, gives a POST a spare until it leaves, and has one limit on silence for the whole session.

## The problem

A proof whose notary dies must still arrive within 6 s, and preferably 4, on a link where an undisturbed one takes about 1.8 s. Sessions can't be resumed, so a failure costs the work lost, the time to notice, and a whole new session. Retries aren't free either: a cheating notary can test a guess by failing a session, so only three may fail once the key exchange has begun, and a POST can't be sent twice at all.

All figures are from the library in the test profile, with a 2 KB request and a 32 KB page over a shaped link of 20/100 Mbit/s and 40 ms, three runs each, on a busy AMD EPYC Zen 5 virtual machine. An undisturbed proof took 1.75 to 1.78 s.

## Noticing

| Option | Verdict |
|---|---|
| A deadline for each phase | It must allow for the slowest link (a proof takes 19 s at 1/10 Mbit/s) and the slowest bank, so it can't be near a second. Kept only against a notary that sends heartbeats and nothing else |
| TCP keep-alive | The kernel answers for a paused process, and a browser can't set it |
| Pings from the borrower | They queue behind its own megabytes of upload |
| Heartbeats from the notary, where any byte counts as one | Chosen. The borrower also listens while it waits for the bank |

Only the last was built. The limit is 1 s plus the two round trips that dialling took. It doubles after each silence, since the cause may be the borrower's own link, where three quick verdicts would use up the attempts. Once a POST has left it is 10 s: leaving gains nothing then. Our first version missed that, and would have thrown away such a proof for a pause of just over a second.

| The first notary fails at | Connection cut | Paused |
|---|---|---|
| The start of the set-up | | 3.12 to 3.21 s |
| The start of the handshake | 2.12 to 2.16 s | 3.39 to 3.41 s |
| The request's leaving | 3.30 to 3.31 s | 4.46 to 4.49 s |
| The last round trip | 3.75 to 3.83 s | 4.64 to 4.68 s |

So every case was within 6 s here, and a notary that went silent late missed 4 s. On 200 slower machines under load, one
missed 6 s too.

## A spare session

That borrower's 6.09 s divide as follows, by its sample, the time in its second session's id and the moment of the freeze:

| Lost in the first session | From the freeze to the second admission | The second session |
|---|---|---|
| 1.95 s | 1.49 s | 2.65 s |

The first part can't be saved, and the last is [queueing](scale.md#the-tail-at-70). For the middle:

| Option | Verdict |
|---|---|
| Leave after less silence | A lost packet whose retransmission is lost too is some 0.7 s of silence (an estimate). Leaving costs one of three attempts, and a second request to the bank. Not built |
| Always run two sessions | Twice the cost and the upload for everyone. Not built |
| Run the whole second session beside the first | Two announcements, and perhaps two requests, on a mere doubt. Not built |
| **Set up a spare at the first overdue heartbeat, and leave as late as before** | The set-up involves no server and no secret of the page, so a wrong doubt costs only work |

We had first rejected the spare, because one retransmission would set it off and double the upload of a struggling link.
What we had missed is that its dial is a test of that link. No bulk moves until another notary has completed a handshake
while the first is still silent, and the spare is dropped at the first one's next byte.

It needed one change in the notary, which used to skip a heartbeat if it had sent anything since the last. That allowed
gaps of 500 ms, and they are now 250. A heartbeat every 100 ms would save another 0.15 s only if we also left sooner.

Two generators ran side by side against eight notaries, each with five borrowers a second for a minute on the reference
link. Every 5 s, two notaries were frozen for 2.5 s. The machine's load average was about 30.

| Client | Median of all | Hit | Their median | Their longest |
|---|---|---|---|---|
| `c317c2a`, no spare | 1.77 s | 21 | 3.75 s | 4.87 s |
| With the spare, on the same protocol | 1.78 s | 25 | 3.12 s | 4.31 s |
| `c5be795`, a later run with a shorter protocol | 1.51 s | 25 | 3.13 s | 3.71 s |

With no faults, 141 proofs over six links from 20/100/40 down to 1/1/100 and 5/20/300 opened no spare at all. Those links
lose no packets. We haven't counted needless spares on one that does.

On 200 separate machines at `fb288c5`, the 78 borrowers of frozen notaries waited about 3.1 s at the median and 3.92 s at
most, against 4.39 and 6.09 s before. Those hosts were also faster, so not all of the gain is the spare's.

A POST gets no spare. Before it leaves one would help, but after that it never can, and one rule is simpler.

## The last reply

If the connection fails after the borrower's last message, the attestation may be in the log already, or on its way there, or never coming.

| How long a GET asks for it | Cut | Paused |
|---|---|---|
| 1 s from noticing (commit 4985755) | 4.84 to 4.86 s | 5.89 to 5.95 s |
| Until 300 ms after the last message, and at least once | 3.75 to 3.83 s | 4.64 to 4.68 s |

About 0.3 s of that difference is another change, measured in between: dialling the server beside the set-up, in both sessions. The rest is polling that could not succeed. We had counted the second from the wrong moment: a notary that has been silent for a second has long since logged the attestation or never will, so one question settles it. Giving up too early costs a GET only a new session and an unused log entry. A POST has no such way out, so it asks for 12 s, past the notary's own deadline for logging. The first question now goes out at the first overdue heartbeat, beside the spare's dial.

## Whose fault a failed check is

In the borrower's check of the notary, it is the notary that first sees the two values differ, and it aborts. So a cheating notary can show up as an abort that blames the borrower, and our first version treated that like any other abort and might have gone back to the same notary. But the borrower knows that it was honest, and TLS rules out damage on the way. Any claim of a failed check now counts as that notary's misbehaviour. Notaries are told apart by the name in their certificate, so a second address doesn't earn a second try.

## Choosing

The notary's greeting, with its load and a sample of others, travels with its TLS flight. Admission so takes three round trips (123 to 125 ms measured), and comparing two starting addresses dialled together takes none more. Asking a starting node for a sample and always moving on would spread load best, but costs every borrower two more round trips. Never moving on would send a whole fleet's work to its few starting addresses. The borrower takes the lighter of its two, and if that is over 30% loaded also dials the better of two from the sample, if that looks clearly lighter. [scale.md](scale.md#the-tail-at-70) has the numbers.

A silent address gets 200 ms before the next is dialled beside it. With one at the head of the list, a proof took 1.94 to 1.95 s.

After a refusal the other notaries may be tried at once. In a full fleet of 200 that would be 200 handshakes for each borrower, so every third refusal's hint is taken to apply to all of them.
