# Which pages are fetched, and in how many sessions

## The problem

Pages were fetched until the tests passed. A notary counts sessions, and the marketplace runs the notaries, so it could tell "income met on page one" from "fell short", even if the borrower never shared. Reading the code found four more ways out:

- A failed bound outside a list hid the page's rows and cursor, which ended the paging.
- A borrower who fell short got no second session.
- The first session drafted a proof early, which takes longer if the tests pass, and so delayed the second.
- Pages that a new name made alike were fetched apart only if the tests passed.

## Options

1. **Keep it, and tell the borrower.** It costs nothing, and leaves a leak that they can't avoid.
2. **Fetch to the list's end or the template's limit.** Chosen. Alone, it gives every borrower a second, cold session, so the next three pay some of that back.
3. **Send numbered pages with the first, unseen.** One session, which can be prepared during the login. If a page beyond the end doesn't fit the shape, the others are fetched again.
4. **Prepare a cursor's next session while one runs,** from the third page on. A list that ends before its limit wastes one set-up.
5. **Look ahead by cursor, and attest the later pages together.** Only if the author declares the cursor `stable`. A cursor that moves state in the server would be used up by looking, and an honest borrower could then prove a list that is too short.

## Figures

Harbor's five pages, with a limit of six, requests of 2 KB and TLS 1.3, from cold, over one emulated 20/100/40 link. Medians of five alternating runs of the development build. The machine's load was 110 to 140 on 32 cores, so the seconds are high and only the bytes are firm.

| Case | Before | After |
|---|--:|--:|
| Numbered, all five pages needed (3) | 9.1 s; 25.7 MB | 6.7 s; 16.7 MB |
| Numbered, the first page would do (2 and 3) | 3.6 s; 11.5 MB | **6.2 s; 16.7 MB** |
| By cursor (4) | 15.3 s; 57.5 MB | 13.5 s; **66.1 MB** |
| By a stable cursor (5) | 15.3 s; 57.5 MB | 9.5 s; 25.8 MB |

We had expected 4 to halve the wait. It saves an eighth, since both sessions share the link and the busy cores. That is why we built 5.

## Why sharing is sound

A server may answer out of order, so sharing must make no difference to the report. Fields outside lists are alike on every page, a list across numbered pages can only take `some`, and pages with shown rows don't share. Sums and distinctness ignore order.

By cursor, the proof shows that each page gives the cursor that the next request sent, and the first page shares with none of them. So the cursors sent are the first page's and those that the answers give. In any order, such pages are the true chain and perhaps some loops, and a list that ends has no loop. [A model's review](reviews/templates-and-requests.md) agreed.

## What else changed

Everybody now meets the page after the last, which banks answer in many ways. A later numbered page that doesn't fit therefore ends the fetching, and refuses nobody. If the tests then fail, the list "may go on".
