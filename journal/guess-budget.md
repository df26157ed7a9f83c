# Holding the bound on a notary's guesses

[sick-notaries.md](sick-notaries.md) lowers the bound to one session for a short secret, and says when a lost relay isn't counted.

## The problem

A notary can test a guess about a session's secrets, and a wrong guess fails the session. `prove` therefore stopped after three failed sessions. But the bound was one call's, and the error that ended a call was whichever came last. A notary that guessed twice and then refused earned "try again in 16 s", and a script that obeyed gave up 64 bits of its cookie in 118 sessions. A cut page earned the same advice for ever, a server's failure replaced the news of a caught cheater, and a notary that lied in the key schedule passed for a broken server.

All four had one cause: advice was attached where an error was made, and some ways out of the loop didn't withdraw it.

## Options

| Option | Verdict |
|---|---|
| Count only failures that look like a notary's | Wrong. A notary on the link can cut the page, and one that isn't can spoil the keys |
| Keep the count on disk, by a hash of the login | Holds even for a script that ignores advice, but a command would leave a trace of each login in a hidden file, and a browser can't share it. [Built later, and undone](bugs/count-lost-with-the-process.md) |
| **No advice to retry once a call has lost any session** | Needs no state, so it holds across processes. Chosen for the command, and as the library's default |
| **A count for each login, in the client or kept by the caller** | Chosen beside it. A caller that keeps the count, as the extension does, may retry until three are lost |

The price is that one transient failure of the bank, after the handshake began, now asks for a new login.

Every error now leaves through one function. A test plays all 28,561 sequences of four failures and refusals through it, for both kinds of caller.

## What we had missed

- Sessions side by side. Sixteen in flight would be sixteen guesses before the first failure is counted, so a session stakes its place first, and at most three of one login run at once.
- Cancellation. A notary can hide a failed guess by stalling until the caller's time limit. The stake is settled when it is dropped.
- A session that ends in a redirect, or was committed during a pause, isn't counted. The notary passed every check in it, which bounds what it learned just as in a session that gives a proof.
