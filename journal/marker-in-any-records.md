# The marker's answer in other records than at the rehearsal

[end-of-response.md](end-of-response.md) explains the marker: a second request, whose answer shows that a POST's page has ended at a bank that stays open.

## The problem

A model that tested 0.5.0 met two banks at which a POST waited out its 60 s of silence, and so lost its proof to any shorter `--max-time`. One sized its records dynamically, so the answer came in two records at the rehearsal and in one after a long page. We compared lengths on the wire, which count each record's overhead. The other was behind HAProxy in TCP mode.

## What HAProxy does

HAProxy 2.6 on loopback, with a POST from the command. The page has 64 KB, except at nginx. Half of the runs that end TLS at HAProxy used each version of it.

| Behind HAProxy | 0.5.0 | Now |
|---|---|---|
| nginx 1.22, which closes when asked. TLS ends at either | 9 of 9 in 1.1–1.5 s | Not run again |
| A server that stays open, and takes 2 ms over an answer | 12 of 12 in 1.9–2.1 s | 12 of 12 in 1.9–2.1 s |
| One that stays open, and answers at once | 1 of 6 in 2.2 s. The others were lost at `-m 14` | 2 of 6 in 2.0 s. **The others took 25 s** of `-m 30`, and were proved |

HAProxy encrypts whatever has come from its server, so the page's end and the marker's answer share a record if they arrive together. That stream looks exactly like a page that pauses.

## Options

| Option | Verdict |
|---|---|
| **Add up what the last records hold, however many they are** | Chosen. It mends dynamic sizes. A rehearsal whose two answers share a record now gives the length too, so the marker is still sent |
| **End the wait shortly before `--max-time`** | Chosen. A longer wait would lose the page for certain |
| A shorter silence behind a proxy that joins records | Not built. Node gives a page up at a half-close, so a pause would lose a POST that is only slow today |
| Rehearse the half-close, and shorten the silence if the server bears it | Not built. A server can answer `HEAD /` before it notices, and still give up a slow page |
| Send the marker in a second record, after a brief silence, behind a request that keeps the connection alive | Not built, and the only sound cure that we see: nothing could share its answer's record. It needs a second tag from the joint computation, and so a new protocol and format |

So without `--max-time` or a template's `ends_after_silence_ms`, a POST whose marker is joined to its page still waits 60 s.

## Looked at again

| Option | Verdict |
|---|---|
| A malformed marker, at which nearly any server closes | Not built. Node answers the POST itself with 400 if bad bytes follow it, and a rehearsal can't show that |
| A marker whose answer is longer than a record | Not built. The proxy cuts records where its buffer ends, so the last one's length still depends on the page |

The second record remains the only sound cure. Ctrl-C now ends the wait and [keeps the page](bugs/a-killed-post.md).
