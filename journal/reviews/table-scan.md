# Review of the table scan

Model-reviewed, by a model that wrote none of it: `crates/zk/src/relation/reading` and the changes to the rest of `crates/zk` since 0.4.0, line by line against [the specification](../../docs/spec/table-scan.md). It is one reading and no outside audit. The composition has no published proof.

**Verdict.** No way was found to prove a reading that `Reading::interpret` refuses, or to learn hidden text from a proof. The error bound holds as stated. One check could give a wrong answer with a natural reader, and two limits came too late. All three are fixed.

## Found

| Fault | Effect | Fix | Test |
|---|---|---|---|
| `Dates` took copied bytes for digits. Digits are tagged as 0x90 to 0xbf, where most of UTF-8's continuation bytes lie | With a reader that copies a date's separators, as the example's does, and no-break spaces for separators, `15 01 2026` was **proved to be in October**: the space's 0xa0 is the month's digit 0. `年` and `月` have such bytes too. The interpreter agreed with the proof, so comparing the two couldn't show it | A reading is refused if a reader can copy such a byte into a date | `dates::a_copied_space_cannot_turn_january_into_october`, `a_date_may_copy_any_byte_that_is_no_digit_of_one` |
| Edges were limited for each reader, but not for a reading | 64 readers of 1,024 states can have 33 million. The verifier copies them up to three times, 1.2 GB, and walks them for each place (counted, not run) | The readers share the limit of 2^22 | `readers::different_readers_share_the_limit_on_transitions` |
| The rules' bits were all counted before their limit was checked | The largest `OneOf` checks took 1.2 s to refuse | Checked after each rule: 0.04 s | None, since only time changed |

Times are from the optimised development build on a busy machine. The tests' reader `lines` copied dates' digits, and now writes them. That changed its digest, and so the seeded proof's hash. With the old reader and the new refusal switched off, the old hash came out.

## The author's three doubts

**Step 5 rests on `Reader::checked`.** It does, and it needs to. If a reader could copy `a` at 0, label nothing at 1 and end at 2, then the slots `ab` at 0, `b` at 1 and an empty one at 2 would keep every rule and have the same fingerprint. But `checked` is the only place that makes a `Reader`, its fields are private, and it runs on the minimised graph that the proof uses. A copy on the end symbol leads to done, whose edge has no label, so it is refused too, and no value reaches the next page. `no_slots_that_keep_the_rules_pass_for_other_whole_values` runs the real rules and fingerprint on all 46,656 fillings of three small slots. Overlapping slots collide with each other, but never with whole values. **If readers are ever loaded from bytes, they must pass `checked` too.**

**The two-point fingerprint.** Sound. The keys, states, picks and slots fix each P_f before the challenge. r_1 and r_2 are separate elements, so both are roots with a chance of (2^23/2^128)². Otherwise the sum is a non-zero polynomial of degree 2 in λ and γ. The shares come after that challenge, but each is then held to its true value by a μ that comes after it. The exponent p + k is a whole number, so a slot that sticks out of the text doesn't wrap around.

**The symbols' term has no weight of its own.** Sound. Its error is fixed once the last coordinate of σ is drawn. Every other term's error has a weight that is drawn later: from the rest of that challenge if there is no state layer, and otherwise after the state layer closes. So the total is a constant plus terms without one, and is the zero polynomial only if each is zero. **A second term without a weight would break this.**

## Also checked

| Question | Answer |
|---|---|
| Is everything public in the statement? | Yes: counts, rooms, checks, readers' digests, and each page's length, positions and ciphertext. Every narrowing cast follows a limit. The stretches and the layout are functions of these. No test held the pages' bytes to this, and now one does |
| Is each value committed before its challenge? | States, picks, slots and hints before ρ, r, γ, λ and the hashes' weights; shares before each μ; F, α and β before ν and κ. No element of a stream is read twice |
| Free or non-boolean bits | The VOLE commits only bits. Flipping each bit of a small reading fails, except in an unused slot's position. Spare picks are free too, where they pick nothing |
| Cancellation | Equal, split, reordered and empty slots fall under step 5. A pick named twice cancels, which only gives fewer picks. One on an end symbol or beyond the text has no weight |
| Pages' ends | Each page has a public end symbol and constant first and last states. A zero byte is no end, since the tenth bit is public. A number that is no state's gives zero, which is no code |
| Closing values | F by the class layer, α and β by the next place or the starts, the ninth column by the picks, and the other eight by the output layer |
| Overflow | Amounts take at most 128 bits and stay below the top bit but one, so clamping a bound changes no comparison. The interpreter's sums are below 6.4·10^37. Dates' bounds are limited to their digits |
| Degrees | Rules 9, copying n + 1 ≤ 23, starts m ≤ 17, picks n, distinct values 17. D covers each, so the masks cover every coefficient |
| The error bound | The worst challenge is the first, at 24/2^128 + 2^-210, under 5 bits of work. Δ has 13 bits of work at D = 23 |
| Minimising | A settled state has no edge to a new part, so it differs from every unsettled one. The language and labels are kept |
| Zero knowledge | The prover's only output is the function that commits. The number and lengths of messages, the hints' count and D depend on the reading and the pages' lengths alone, since no rule branches on a bit |
| Today's proofs | Unchanged. The seeded proofs of both versions, with an alphabet and a pool with states, have 0.4.0's hashes, and stored proofs verify. Polynomials have room for 24 coefficients in place of 21, whose cost in time I didn't measure |

Four faults were put in together to try the new tests in `binding.rs`: equal points, no page bytes in the statement, no Ordered rule, and no picks' constraint. The test aimed at each failed.

## Not settled

- **Readers are trusted,** and the fault above is of that kind. Nothing here can tell that a reader gives each row's fields together, labels every row under an upper bound, or refuses `1e3` and `1,5` as amounts. `explore` also believes its `kind`: if that lumps two bytes together, the reader silently treats both as the lower. Whatever compiles templates to readers needs its own review.
- **The prover's time depends on the text and the picks.** I didn't measure how much someone who times it could learn.
- **Values aren't always wiped.** The prover's slots, and the interpreter's values after a mismatch, are dropped as they are.
- **Checks that commit nothing have no limit of their own.** The worst that I tried, 64 times `Same` or `SameLists` on the largest fields, took up to 1.1 s to verify and 8 s to prove, for 625 KB.
- The VOLE and the AES sumcheck were taken as [reviewed before](zero-knowledge.md). Nothing was run in WebAssembly.
