# Leaving a slow notary or a silent relay

This adds to [failover.md](failover.md), and replaces its rules that a POST gets no spare and that each phase has its own limit on silence.

Native figures are from `cargo run -p bench --example sick`, which makes one cold proof of the reference case for each moment of a fault. They are from a development build (0.2.0: a release build) on a shared 32-core machine at a load of 40 to 110, so they are rough. None is from separate machines.

## The problem

A borrower should wait at most 5 s when its notary or relay fails, or 8 s in a browser. We only ever left a notary that was silent. One whose link fell to 2 Mbit/s still sent, and kept its borrower for 21.4 s in TLS 1.2 and 29.5 s in TLS 1.3. A frozen relay took a browser 11 s to notice, and cost the login a session. And the 10 s that a POST gives a silent notary began again at the commitment.

The hard part is that a slow notary looks just like a slow borrower. A borrower on 1 Mbit/s must not be made slower still.

## Noticing a slow notary

| Option | Verdict |
|---|---|
| The notary says so | It does stop admitting when its link looks full, but a borrower can't depend on the party that is failing. Not built |
| Count the time since a heartbeat last came alone, which shows an empty pipe | Our first design, since it would ignore a notary that is only busy computing. But a notary with a full link holds its younger sessions back and sends them bare heartbeats, so they would have waited for ever. Dropped before it ran |
| **Count the waiting that bytes at 8 Mbit/s and round trips don't explain** | Chosen, in the steps that download. The wait that the greeting's load announced is allowed on top |

The last also fires at a notary that is merely busy, and spares must not feed an overload. So such a spare asks only for room that others leave free.

## Whose link is it?

The spare is the test. Its download shares the borrower's link with the first session, so if that link is the slow part, the test costs time. We built it both ways, and compared each with a build that never doubts a notary's speed. There is no fault in these runs, two for each cell.

| Link | Never doubts, s | Test by download alone | **Test by the dial first** |
|---|--:|--:|--:|
| 20/100/40 | 1.37–1.39 | 1.37 | 1.37–1.39 |
| 5/20/300 | 7.97 | 7.95 | 7.96 |
| 2/10/100 | 6.25–6.30 | 6.21–6.33 | 6.19–6.29 |
| 1/20/60 | 4.35–4.38 | 4.65–4.81 | 4.54 |
| 5/5/40 | 10.55–10.63 | 11.79–13.17 | 11.18–11.33 |
| 5/5/40, with a megabyte of buffer | 10.53–10.55 | **15.48–16.01** | 10.53–10.54 |
| 1/1/100 | 52.3 | 52.9 | 52.9 |

The middle column is the commit "Try a spare whose download is the only test of the link". Behind a deep buffer, the second notary had put 2.5 MB into it before we could judge. But that same buffer delays the spare's greeting, and a queue at the first notary doesn't. So a dial that takes over twice as long as the first one did, plus 100 ms, ends the test with no bulk. Either verdict is remembered for a minute. Borrowers below 8 Mbit/s, or with a weak uplink, still pay up to about 0.9 s.

**A wrong guess:** we thought that comparing the two sessions' predicted ends could never favour a spare on one shared link. The 13.17 s run did switch. A spare must now also download three times as fast. Four more runs on 5/5/40 took 10.87 to 11.46 s, and none switched.

## What a borrower who is hit waits

The longest wait over six or seven moments of the fault:

| The notary | 0.2.0: TLS 1.2 | Now | 0.2.0: TLS 1.3 | Now | Now, AES-256 |
|---|--:|--:|--:|--:|--:|
| Dies | 3.08 | 2.85 | 4.33 | 4.28 | 4.02 |
| Freezes | 4.02 | 3.75 | 4.95 | 4.84 | 4.64 |
| Slows to 2 Mbit/s | 21.4 (one run) | 3.76 | 29.5 (one run) | 4.72 | 4.45 |

The heavy modes' cells are from a second pass over the five worst moments. **In the first pass, with seven such runs at once and a build beside them, 5 of their 42 waits were over 5 s:** 5.04 to 5.25 s. So the limit holds with almost no margin, and the aim of 3.5 s is missed. In TLS 1.3 a freeze at the end costs the first session's 2.05 s, 0.4 s to doubt, and a second session of 2.15 s, which is 4.6 s before any waiting to be sure. Leaving as soon as the spare is set up would save the last 0.25 s, and would cost a login one of its sessions for any pause of 0.8 s. We didn't take that. Only a cheaper session helps much.

In Chromium, from a new browser, on the same link, with three moments each and a short page:

| Fault | TLS 1.2, s | TLS 1.3, s |
|---|--:|--:|
| None | 2.78 | 4.14 |
| The notary freezes | 3.51–4.19 | 5.31–6.56 |
| It slows to 2 Mbit/s | 3.79–4.74 | 5.32–7.80 |
| The relay dies | 3.89–4.09 | 6.10–6.23 |
| It freezes | 5.09–5.41 | 6.63–7.48 |

## A silent relay

A browser can't see WebSocket pings, so it couldn't tell a frozen relay from a slow bank. It used to open a second connection after 3 s, and give that 8 s.

| Option | Verdict |
|---|---|
| The same probe, sooner | A connection for every half second that any bank thinks. Not built |
| **The relay sends a text message every 250 ms** | Chosen. Four small messages a second, only while a server is dialled |

The relay's messages can queue behind a notary's bulk on the borrower's own link. So the limit of 1.25 s runs only while the notary's last message was a heartbeat, or no notary is connected. Otherwise it is 9 s.

**The heavy modes miss 5 s behind a frozen relay,** which matters to the fault tester's native stand-in for a browser. With one of two relays frozen four times under `faults load --rate 4 --mixed`, nobody failed, but two borrowers waited 6.00 and 6.28 s. Each had finished a first session of 2 s or more, waited 1.25 s, and began another from cold. A spare that starts at the relay's first overdue heartbeat would save about 0.5 s of that, and wasn't built.

The fault tester also found that a relay which froze during a survey made a bank look unsupported, since a hello with no answer counts as ignored. A survey that meets silence and finds no mode now runs once more.

**Not charging the login** needed more care. A relay can work with a notary, and "freeze" to hide the alert that a wrong guess caused. Simply not counting relays' failures would give that pair unlimited guesses. But the borrower can finish the session without the server: it commits to what it has, gets the keys, and checks the notary as usual. It then encrypts the request itself, and compares that with the record that it sent. If all agree, no guess failed, and the session is as harmless as one that gave a proof. That costs one round trip.

Right guesses are free in such a session, as in any that ends well. So these sessions share the two places that a request already had for pauses, and a call that fails after one still advises a new login. A relay that is lost in the middle of TLS 1.3's own flight is still counted.

## Short secrets

Three failed sessions are harmless for a cookie of 128 bits, and not for a PIN. The question was what "short" means, since a browser's request has many short values.

| Rule | Verdict |
|---|---|
| Any hidden value under 16 bytes | `lang=en` would leave nearly everyone with one session, and run a template's requests one at a time |
| Any such value with a secret's name | `session_count=2` does the same |
| **That, but a cookie counts only if no long login stands beside it. A password for basic authentication always counts** | Chosen. A PIN under an innocent name is missed |

Such a login's only session is its last, so it sits out a silent notary for 9.5 s. Before the key exchange it moves freely.
