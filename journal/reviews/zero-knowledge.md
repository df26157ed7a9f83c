# Review of the zero-knowledge proof, version 2

Model-reviewed, by a model that wrote none of it: `crates/zk`, `crates/proof/src/relation` and `crates/page/src/amount` at 2c5f41e, against [the specification](../../docs/spec/zero-knowledge.md). It is no outside audit, and the composition still has no published proof.

**Verdict.** No way was found to prove something false, or to learn hidden text from a proof. Three faults let a small proof cost far more work than it should. They are fixed.

## Checked

| Question | Answer |
|---|---|
| Is everything hashed before the challenge that tests it? | The statement encodes keys' sizes, pairs, blocks, runs and automata injectively. The plan and the layout follow from it. Row states precede the state layer's weights, and each closing message precedes the next layer's. A layer reads its weights from one stream, and none twice |
| Is every closing value tied down? | Flags by the class layer, state bits by the committed states, slot bits by the output layer, and its one value by AES. Empty slots weigh nothing in the class layer and are known zeros in the output layer |
| Odd automata | A number that is no state's has no flag, so its row gives 0, which is no code. State 0 can be re-entered only if it accepts. Empty runs are never scanned |
| Degrees | State layer 10, class layer at most 13, output layer 2, weights 2. Constraints: 9, m, or m + 8, all within D |
| Do the bounds give 128 bits? | Yes. A layer's round is 13/2^133, and Δ is D/2^120 under 8 + ⌈log2 D⌉ bits of work, which leaves nothing to spare where D = 16 |
| Mixed key sizes | A short key's blocks are forced to zero states in the first four rounds, since nothing is added there and zero's inverse is zero. AES-256's expansion has 52 constrained inverses |
| Equality across sessions | Each pair has its own weight. Each relation pins each key that it uses. A block that is added twice has one key and one input, so one output |
| Is every new message masked? | Yes. The scan reaches the proof only through the function that commits, the pools' states are part of the witness, and the masks grow with D. Lengths and nonces depend on public or masked values |
| Amounts | A saturated scale takes no exponent, a saturated exponent decides the order for scales 0 and 1, and the two signs never share affixes |

New lying provers, all refused: every number before a row of a refused text, the automata of no text and of only the empty one, and a byte that is one thing to one pool and another to the next. The new fuzz target `amounts` found nothing in 27,330 inputs (four minutes; making automata is slow).

## Found

A borrower chooses its own selectors and can have its own server attested, so it chooses the relation. Times are from one core of a busy machine.

| Fault | Cost | Fix | Test |
|---|---|---|---|
| Each short run rebuilt its automaton's circuit | 400 one-byte runs that differ from a constant of 1,000 bytes: 1.8 s to verify, 8.4 s to prove | One circuit for each automaton: 0.07 s and 0.45 s | None, since only time changed; the seeded proof is the same |
| The rest of an object was charged no effort | 16 keys of 1,000 bytes: 3.1 s to find that there are too many states | More than 4,096 bytes of keys are refused at once, and the rest is walked | `a_rest_with_more_bytes_of_keys_than_states_is_refused_unexplored` |
| Only blocks filled a relation, and claims may overlap | 24 MiB of claims in one relation, with a zero-knowledge part of 381 KB: 999 MiB to prove and then verify | A relation takes 3 MiB of claims | `many_claims_about_the_same_bytes_are_spread_over_relations_and_then_refused` |

Such a proof still makes a verifier hold 8 bytes for each of up to 24 MiB of claims, which is 192 MiB.

## Not checked

- The VOLE, the AES sumcheck's algebra and version 1 were read only as far as the changes touch them.
- Whether the page readers ask for the right shapes at the right places, and the records of TLS 1.3.
- Constant time in the compiled code. Automata are known not to have it.
- The slowest proof that the limits allow. The three faults were measured on relations built by hand, not through whole proofs.
