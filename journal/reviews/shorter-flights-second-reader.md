# Shorter flights: a second reading

Model-reviewed, by a reader that wrote none of the change and didn't open the first review. It covers the commit "Keep bulk and arithmetic from delaying a session's messages". P is the borrower and N the notary.

**No fault was found.** That is a reading with a few experiments, and no proof.

## What moved, and the attacks tried

| Change | Attack | Why it fails |
|---|---|---|
| N responds before it has P's trees | P chooses its last trees after N's challenge, so that errors cancel | The challenge is a parcel of its own. `Supply::answer` draws it from a holder that can't be built without all the trees |
| | P fits its trees to N's offers or N's answer in the conversion | Those use no MAC of N's. The trees can still only stake the session on a guess at the punctures |
| N makes its first batch of MACs before P's response | P gets a message that depends on one, and then responds | `OwnBits::read` is the only way to them, and compares the response first. A fold's second supply uses the same code |
| P responds after it has begun the key exchange | N picks a false challenge from what it has seen, to learn Δ | The response is a hash of a value plus a multiple of Δ, as before. P tests nothing in the challenge, so there is no failure to observe |
| | N gets a guess at a login into an uncounted failure | P still checks N's trees in the set-up, before it uses a MAC. Cold, the moved step is now inside the counted part. Prepared, it ends in `settle`, before any key exists |
| The powers share the first circuit's seed | N commits to them after that seed | P collects the commitment before the key schedule, in both versions of TLS. That is earlier than it was |
| | An error in the powers cancels one in the circuit | One stream of coefficients runs on through the groups |
| The last round but one has a seed of its own, sent with the outputs | N fits that round to its seed | P draws it after N's announcement of the last round and that round's key, which are all of the stage's wires. The last round still waits for the outputs |
| A party puts off its stages if the other's message is already there | N sends early to skip a stage, reuse a seed or repeat a hash key | Seeds are drawn at the same places whatever arrives, and wait in order. Nothing else in the rounds of tables takes a hash key. The branch depends on arrival, and on no secret |
| N folds the last group into its check of P after sending its side of the test | P's false AES escapes that check | `check_notary` consumes the engine, and adds those groups before anything can be released |

The release, its receipt and the openings are untouched, so P has no key sooner. No new check can fail, so there is no new outcome to observe, and B(n) stands. The test still has 42 bits, and the numbers of base OTs, trees and committed bits are unchanged.

## Experiments

Each is a change to a copy of the code.

| Change | Result |
|---|---|
| `has_message` is a coin, tossed by each party in each round | 18 tests of honest and cheating parties pass: TLS 1.2, TLS 1.3 and AES-256, folded, paused and cold |
| It is always true, so every stage waits for the end | The same 18 pass |
| N ignores P's response about the trees | Three tests fail |
| Both leave the last group out of N's check | Two fail |
| The new seed is a constant | One fails |
| Stages that were put off all take the first one's seed | An honest session fails |

`model/order.pml` has no error whole, and one without any of its four guards.

## What is left

- The engine's test that each seed is used never puts a stage off, so it misses the last change above. The honest session catches it only while the parties put off different stages.
- From cold, a notary that dies just before its challenge now costs the login one of its failed sessions. One that cheats could always have waited a message longer.
- The model assumes that an error which is fixed before its challenge is caught. It checks the order alone.
