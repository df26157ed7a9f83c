# One session for a template's requests

## The problem

A session costs 4.2 MB before its first byte of request, and about 1 KB for each byte. A name and a balance are usually two requests, so a real loan paid the fixed part twice, and waited twice when the second needed an id from the first. HTTP/1.1 lets requests follow each other in one record. [pipelined-responses.md](pipelined-responses.md) is about how a lender reads the answers. This is about what the borrower must know before it can send them, since it can read nothing until it has committed.

## What it gains

Requests of 600 bytes, the later ones dependent on the first, on 20/100/40 with `bench --template N --dependent --request 600`. Bytes are exact. Waits are medians of three to five, with both releases side by side at a load average of about 100. They are high and rough: the reference case took 1.62 s in that run, and takes 1.25 s on a quiet machine.

| | 0.2.0 | Now |
|---|--:|--:|
| Two requests: download | 10.40 MB | 5.44 MB |
| Six requests: download | 32.58 MB | 7.87 MB |
| Two requests: cold wait | 2.62 s | 1.52 s |
| Six requests: cold wait | 4.77 s | 1.76 s |
| Two requests, from the login's end, ready | | 0.23 s |
| Notary's CPU for two requests, in the same run | 112 ms | 53 ms |

Six requests first took 8.01 MB. Each followed request said `Connection: keep-alive`, which is HTTP/1.1's default anyway, and leaving it out saved 0.14 MB. A session that is prepared before the login doesn't know its values' lengths, so it downloads 7.25 MB for the two.

With one session, a lost notary costs what it does for a page. We killed one of two notaries under six such borrowers, and in another run froze it. Each time two sessions were hit, and the slower took 2.15 s and 3.17 s in all.

## Does this server pipeline?

| Option | Verdict |
|---|---|
| A key in the template | Existing templates wouldn't gain, and banks change |
| Just try | A server that won't wastes a session at every cold start. Kept only as the second line, for a page that can't be followed |
| **Rehearse with two `HEAD /`** | Three round trips and no login. It runs beside the lookup, and it replaces the survey of the server's TLS, which took two |

A rehearsal can wrongly say no, as when `/` closes and the API doesn't. That costs only the saving.

## When has the last answer come?

The brief silence of a lone GET is useless here, because a bank that thinks for 300 ms about the second request looks finished. So a shared session waits for the close or, where the rehearsal showed that none comes, for [the marker's answer](end-of-response.md#the-marker). After 3 s of silence it commits anyway. If an answer is missing we don't read on and try again with more patience, as for one page. We give each request its own session, which copes with any delay and with a server that dropped a request, and needs no new state.

## A value from an earlier response

The borrower fetches the first page over an ordinary connection, and the lender checks the value against the attested one. A one-time token would make that wasted work at every proof.

| To tell an id from a token | Verdict |
|---|---|
| Fetch it twice and compare | A third sending of the login, and the answer comes after sessions were prepared for the wrong groups |
| **By its place** | The link is stable by definition. A value that goes into a cookie or a header, or has a secret's name, is taken for a token. Anything else is tried, and falls back if it has changed |

### Before the set-up, or beside it?

We first looked values up before asking for a notary (the commit "Share one session among a template's requests, and end a POST by the marker"). That gives the session its exact capacity and the faster cold path, and a quick bank's lookup hides behind the rehearsal. But with a bank that takes 1 s over each request the wait was 3.59 s beyond that second, against 3.54 for 0.2.0: the whole gain was gone. So now the lookup gets 200 ms after the rehearsal, and then the session is set up beside it, with 128 bytes of room for each unknown id. That took 3.09 s in the same run, and 0.14 MB more.

**A slow bank still gains little time.** It answers a shared session's requests one after another, and the first one twice, so n requests wait for n + 1 of its delays. Separate sessions wait for two, or one if nothing depends on another, as long as at most three run at once. The download and the notary's work halve either way, so we share regardless.

## Mistakes on the way

- The check for short secrets reads one request, and treats what it can't parse as short. Given a record of two it would have cut every shared login's budget from three sessions to one. It now reads each request by itself.
- With several notaries, a shared session must claim its notary for each of its requests. Otherwise one fetch that falls back can take the notary of the fetch that didn't.
- A boxed closure in the order made every proof's future stop being `Send`, with an error that named neither. A test now spawns both kinds of proof.
