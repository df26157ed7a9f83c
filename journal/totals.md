# Totals, long lists, and values that change by application

## The problem

Ordinary borrowers couldn't finish. Two accounts of 3,000 couldn't meet "at least 5,000". Two loans of 8,000 and 9,000 passed "each at most 10,000", with no way to ask for their total, and a borrower with no loans failed it. A bound over 700 rows failed with "the selectors search this page too many times".

## The limit on rows

Each row made its bound's automaton anew, and was charged for it against the verifier's limit on effort. The reader now keeps the automata of a page, so a bound is charged once. The relation is the same, so stored proofs are unaffected.

## Adding hidden amounts

A bound is an automaton, and an automaton can't add. The sum is therefore a circuit on committed bits, and the question was how it learns each amount's value from the page's own bytes. Only the last option was built; the others were judged on paper.

| Option | Why not |
|---|---|
| Disclose all but the digits, so that each has a public weight | It shows which accounts are overdrawn |
| Give the spelling's automaton outputs, and commit its state at every byte | A step on committed bits takes time in proportion to the states, and an HTML spelling has many, for its escapes |
| Keep the point of a plain decimal hidden | Every amount would need padding for the most decimals that its length allows |
| **Read simply, and prove that the simple reading is right** | Chosen. Digits make a whole number, and one byte of a set makes it negative. The spelling's automaton, which is scanned cheaply, refuses every text for which that is wrong |

The price is that escapes and a plain decimal's point are disclosed, and that exponents are refused. Length was already disclosed, and says nearly as much. Writing down why the simple reading is right turned up three ways for it to be wrong: digits inside `\u20ac`, a space after the decimals that would count as one, and a negative form that differs only by lacking a suffix. Each has a test.

Measured with the real command on a development build, on a busy machine, so the times are rough. Each row has a date, a memo and an amount of six characters, and `prove` includes the session.

| Rows | Each: proof | prove | verify | Sum: proof | prove | verify |
|---|---|---|---|---|---|---|
| 2 | 198 KB | 0.27 s | 0.06 s | 199 KB | 0.31 s | 0.03 s |
| 700 | 484 KB | 0.47 s | 0.05 s | 645 KB | 0.43 s | 0.10 s |
| 3,000 | 698 KB | 0.68 s | 0.08 s | 1,614 KB | 0.93 s | 0.13 s |
| 10,000 | 1,442 KB | 1.27 s | 0.23 s | 4,513 KB | 2.60 s | 0.35 s |

## Direction marks and groups of two

Adding them to every amount's automaton would have enlarged all proofs, and changed the automata that stored proofs depend on. A key in the template would have needed an author who had seen a large balance. Instead the prover discloses one mark, or two commas, and the verifier then uses the larger automaton. A text has the same value in both, so the choice is harmless.

Trying marks beside an amount found an older fault: `<b>6</b> DR&lrm;` was read as funds, because the mark made `DR` a longer word. The search for a sign now skips marks.

## The lender's values

They could have been an option of `prove`, of `verify`, of the ask and of each package, with a field in the binding. They are instead one key of the template, which the hash covers and the signature doesn't. Every surface already carries a template, binds sessions to its hash and compares that hash, so none can forget to check a value. The cost is that a lender keeps one filled template for each application. There are only dates and whole numbers, because neither can leave its place in a URL or a body. Free text would need the holes' alphabets.

## A missing intermediate certificate

Fetching it from the address in the certificate, as browsers do, would have the prover dial a host that a server names, and wouldn't help an offline verifier. Adding it to `--cacert` makes it a root for the borrower alone, and the lender then refuses the proof. So it travels in the proof: in the template, or before the recorded handshake, where captures keep it too and the zero-knowledge part covers it.
