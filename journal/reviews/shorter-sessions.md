# A shorter, cheaper session: a model's review

By a model that wrote none of the changes, and tried to forge a page as the borrower P, or to learn the login as the notary N. It covers the protocol up to the commit "Send a far session's bulk all the time, with messages overtaking it".

**No forgery and no wider leak was found.** That is a reading with a few experiments, and no proof. Every change below is sound as built, as far as the reading goes.

## The attacks tried, by reading

| Change | Attack | Why it fails |
|---|---|---|
| [Labels as MACs](../labels-as-macs.md) | P commits a false output, and reads N's permute bits from the wrong openings | Its block then differs by the offset, of which those show only the colour. N compares before any tag of the request, in a paused session too |
| | N makes P's hash depend on P's shares | P shows it only after N has committed, and the request is sealed under the whole number |
| The lean release | N falsifies a share, to get equations from P's proof | P checks each share's MAC, and works only from those and the told IV |
| The chained schedule | Either party gets both halves of an HMAC | Each is opened what it was before |
| The told IV | N tells one that makes the keystream H or the fingerprint | Those have counter 0, and the request's blocks start at 1 |
| S-boxes by round | A short request gives one mask two methods | Each round has its own masks and hash keys |
| Hashed seeds | N grinds several stages, and looks for sums that cancel | Each seed covers all earlier ones' inputs, so only the last false stage counts |
| | N grinds a seed of which only 64 bits are used | A fold always takes P's fresh one |
| | N guesses k bits of Δ, and grinds an error that tests them | The guess costs the 2⁻ᵏ that it gains |
| The early question | N gets a second one by a slow link or a refused hello | The handshake consumes the set-up, and every redial precedes it. The early connection carries nothing before N's point |
| | N's false trees draw out the tables' differences | P posts them only after the check |
| Overtaking | N's parcel arrives after what rests on it | A cheating N could always hold one back. P collects each before it goes on |
| Base OTs of eight choices | P's false block for one tree depends on the next tree's bits | The leaf check passes only with the true leaves, so that is a guess |
| The silent code | The bound is of another code than the one that runs | The encoder is tested against the code's definition, and `bias.rs` steps through the same chain |
| [Dates](../../docs/spec/dates.md) | A follower drops the time, or a pause hides behind a repeat | A notary's key is always strict, the time is signed, and a batch is dated after its requests have come |
| A place at the front | A borrower gets an older place than anyone has waited for | It has the date of someone in that tenant's line, and expires with it |
| Threads, and the early capture | N times the lender's proof, or a write that depends on a bound | Every session is closed first, and neither the capture nor paging judges a bound |

## Experiments

Each is a change to a copy of the code.

| Change | Result |
|---|---|
| P posts its differences before the trees' check | One test fails |
| N doesn't compare the blocks | Two fail |
| A hashed seed leaves out N's messages | One fails |
| Hashed challenges leave out the base OTs | Two fail |
| **Neither party pads the gates' weights** | **None failed.** By reading, P could then solve for N's shares, and forge |
| **An offset, or a hashed seed, has 32 bits** | **None failed** |
| **The colours are hashed under the tables' key** | **None failed** |
| Hashed seeds leave out the powers' commitment | None fails. The powers have a fresh seed, so nothing rests on it |

The last four rows ran together, against the engine's and the session's tests but for the search of substitutions. The code was right in each case. Three new tests catch the rows in bold, and each was seen to fail.

A separate small model of the silent code gives 2⁻⁶⁹ for a bad word of weight 16, within the stated 2⁻⁶¹ for all words. It puts the dense words' greatest bias between 2⁻⁹¹ and 2⁻⁹². It leaves out the weights between, and `bias.rs` itself was read and not run.

## Also mended

- The argument for the trees' check took N's response to be independent of the punctures. Since the early question it isn't. The bound stands, with the second draw taken given the question.
- The labels' comparison now vouches for the master secret's outer state, where the text named the final proof.
- No test had N hang up during a POST's rest.

## What is left

- No timing of the hang-up was measured. Tests now count the connections to notaries and to servers or relays, and cover a paused session's wait for its id and a paused notary beside an old replica.
- There is still no composition proof, and the silent code has had no outside study.
