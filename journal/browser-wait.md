# Hiding the browser's wait, and halving its module

[performance.md](../docs/performance.md#browsers) has the figures and their method. All were taken on a busy machine.

## The problem

From the bank's data to the review took 1.6 to 2.1 s, and [faster arithmetic had run out](browser-worker.md). The targets were 0.6 s to the review, and 1.5 s to the proof of 32 KB. With [the handshake before the login's end](ready-sessions.md) and the review before the proof, they are 0.37 and 0.89 s.

**That needs a bank that takes about a second over the login.** The test bank takes none, and the benchmark used not to delay it. Measured that way, the figures are 1.26 and 1.84 s, and both targets are missed. We have timed no real bank.

## When the extension signals

| Option | Verdict |
|---|---|
| Every POST by the bank's page | Analytics would spend the three early handshakes before the password is typed |
| Look for a password in the body | The extension promises to drop such bodies unread |
| A script in the bank's page that hears `submit` | One more power over the bank's page, to save a second |
| **A posted form, or a script's POST to a path with a word such as `login` or `session`** | Chosen. A wrong guess either way costs only time or a bounded download. It misses a login by GraphQL, or at another site |

## A failure before the login, across tabs

A marketplace's page can end the extension's tab by asking again. With the count only in memory, a notary and that page could guess for free. So the count is stored before a guess is possible, as a login's is.

| Stored under | Verdict |
|---|---|
| One key for all banks | Any other site's login would pay the debt off |
| The template | A marketplace can sign as many as it likes |
| The bank's site, and never cleared | Three honest failures would lock a borrower out for a day |
| **The bank's site, until a login there takes it over** | Chosen |

The login's count is written first and the other cleared second, through one message channel, so a tab that ends in between counts twice. What remains: a marketplace could have a worthless login at the same site pay the debt, with a signed template and one more consent for each guess.

## The review before the proof

The borrower's reading of the claim, which is the lender's own code, already came before the zero-knowledge proof. So the preview is a callback between the two, and there is no second way to work out what is shown. It comes after the borrower's last message has left for the notary, so that the message's timing doesn't depend on a bound.

The session can still fail after the preview. Another session may then see another balance, so a press of Share is tied to what was on the screen, and any difference asks again. That includes the session's id and time. We first wrote a test which expected an equal page to pass unasked, and kept the stricter behaviour instead.

## The benchmark had stopped measuring

Its first run gave 0.31 s to the review, with 0.01 MB through the link. The chooser had learned the notaries' real loopback addresses from their greetings, found them nearer than the shaped ones, and used them. The browser tests' gates could be bypassed in the same way. They now go by a name that looks public, which closes loopback to the chooser, and the benchmark fails unless the session's bytes went through the link.

## The module

It had grown from 10.2 to 12.3 MB. In an earlier build 3.6 MB was `core`, with the same 20 KB `drop_in_place` of one future at least seven times: a copy for each codegen unit.

| Build | MB | With gzip | Cold wait, s |
|---|--:|--:|---|
| The release profile | 12.3 | 3.5 | 2.63 (2.52–2.73) |
| One unit and fat LTO; optimised for size, but for the arithmetic | 5.4 | 2.3 | The lender's proof took 0.83 s against 0.73, in nine alternated runs each |
| **The same, with `page` and `proof` optimised for speed too** | 5.9 | 2.5 | 2.71 (2.64–2.95) |

The first and last rows are six alternated runs each. A second series of nine gave 2.72 s (2.46–3.28) and 2.86 (2.53–3.12). **So the small module may be 0.1 s slower**, which is within the spread, and about what its megabyte saves on a first visit at 100 Mbit/s. Optimising everything for speed, in one unit, gave 8.3 MB and 3.1 with gzip, and 2.89 s (2.34–3.36) in that series, so we didn't take it. A quiet machine should settle this.

The build now takes about a minute longer. About 0.5 MB of the compressed module is data. Not tried: `wasm-opt`, and a smaller module that only verifies.

## Failover

A notary that failed just before attesting cost 7.8 to 8.9 s in TLS 1.3. The first proof had used up the worker's head start, and the second got none. Starting another gave 7.3 to 8.3 s, in two alternated runs of two faults. The limit of 8 s is still missed by a frozen notary at that step: two whole sessions of 15 MB, and the silence between them.
