# A bank that is farther than the notary

This changes the guess of [dialling-at-admission.md](dialling-at-admission.md).

## The problem

A session is set up for one TLS mode. The survey that finds it takes two round trips to the bank, and the dial of a notary takes two to that. The client waited 25 ms for the survey, and then assumed TLS 1.2. So every bank that needs another mode and is 13 ms farther than the notary cost a set-up. `bench`'s bank was always as far as the notary, and now has `--bank-distance`.

## Options

| Option | Verdict |
|---|---|
| Guess, and have the notary put off its garbling | Not built. It changes the protocol, and the plan also fixes the transfers that the first flight makes |
| Never guess | A notary waits only 10 s for a hello, so a slow bank would be taken for a failed notary |
| **Wait 2 s, and open the session's connection to the bank meanwhile** | Chosen. The hello to the bank then still leaves with the admission |

## Results

Each cell is the median of nine proofs of 2 KB on 20/100/40, in three runs in turn, with `quick` builds. They spread over at most 0.09 s.

| The bank is farther by | 20 ms | 50 | 80 |
|---|--:|--:|--:|
| TLS 1.3: before, s | 1.52 | 1.65 | 1.78 |
| After | **1.40** | **1.48** | **1.57** |
| MB that are no longer wasted | Under 0.1 | 0.3 | 0.8 |
| TLS 1.2: before | 1.21 | 1.26 | 1.36 |
| After | 1.21 | **1.32** | **1.44** |

The notary is also spared the garbling of a session. **A far bank of TLS 1.2 pays about its extra distance, once.** The admission must now follow the survey, where it used to overlap it. A template that names the mode, or a client that has met the bank, waits for nothing.
