# Review of the browser, phone and native hosts

Model-reviewed, by one that wrote none of them.

## Found and fixed

| Fault | Fix | Test |
|---|---|---|
| A native flow that was made before the last had ended sent a spent login again: [the bug](../bugs/native-stale-counts.md) | The process remembers what it last stored | `FlowTest.kt` |
| The consent promised that the marketplace "can't move your money", just above a POST for which only the marketplace vouches | With `own_keys` it doesn't, and says that the marketplace's word can't be checked | The flow's simulator |
| The extension's buttons stick to the window's edge, and covered the box that "Please check this box" pointed to | A refused press scrolls the box to the middle | `failures.test.ts` |
| During a bank's `Retry-After`, a borrower who had logged in read "Waiting for your login" | The screen tells of the pause while it lasts | The simulator |
| The officer read "Waiting for the bank's details" of an application whose proof had come | It says that the proof waits for an amendment | `decisions.test.ts` |

Three faults were in tests:

- Kotlin's tap took the lookup, which no notary takes part in, for a session's request. And its gate tests held the first `store_counts`, which is empty and comes before any session. So they never reached the moment that the gate is for. They now hold the first count with a session in it, and only a session's request is long. My first guess, when a long record left with no count stored, was that the gate leaked.
- The lender's test read a verdict in three steps, and the page checks a second time after it has examined a file. That failed once under load. It is one step now.
- The web gate tests would have failed by chance if a relay's socket opened while a count was held. They now let that one message pass, and check its whole form.

## The gate, from TypeScript to `crates/flow`

Each guard holds. A session tells its budget before its first message of the key exchange, and the flow holds the gate within that call. Every stream is wrapped, and a write has the gate's lock. Only the newest count's answer opens it. A wipe shuts it, and no answer is heard after that.

Three things differ, and none gives a notary a guess:

- A relay's opening message, with the ticket and the bank's name, is sent below the gate.
- A write to the bank now waits, where it was queued. So a disk that takes over 15 s is blamed on the bank. This is read from the code, and not tried.
- A socket that is dropped while held closes at once.

The two web tests now wait for four messages from peers, where they waited for a held byte. They still fail when they should. A host that opened the gate at once got 3 and 5 early messages, and one that opened it just before the end got 2.

## Match guards, rewritten for Rust 1.93

I compared each rewrite in `crates/shape` and `crates/page` with the arm that its failed guard used to fall to. None differs.

## Tried in Chromium and Firefox

| Journey | Outcome |
|---|---|
| `own_keys`, in JSON and in a form | Nothing reaches the bank before the tick. Then it gets the page's body and the template's, once each |
| `login_posts` | The bank is dialled while its answer to the POST is held back |
| `Retry-After` of 3 s and 25 s to a session, and 8 s to the device | The next request comes after 9 to 10 s, 34 to 35 s and 8.1 s, and is proved |
| An optional cookie with `=` in it | It is left out, and its neighbour is sent |
| A renamed key, and its report | The officer sees the place |
| A new key, and its amendment | The loan is approved with no second login |

## Left as it is

- If the bank needs a cookie that was left out, only the borrower's "Details" names it. The report says `turned_away`, so the author isn't told why.
- What a report can confirm is spelled out under "Details" in a template's own notation, which few borrowers could read. The consent and the review are readable, though "in one row" is terse.
- Each login brings two stores of unchanged counts, which hold the sockets. Their cost on a phone's disk isn't measured.
