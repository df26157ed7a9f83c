# Reading a whole page in zero knowledge: the table scan, and slots

## The problem

A verifier that walks a partly hidden page learns something at each step: offsets, amounts' lengths, hidden flags. Instead we want one automaton, a *reader*, to accept the whole response, and to copy fields from hidden positions into committed *slots*. [The scan](scan.md) can't do that. It pays for every state, and has no output. The whole proof must stay within 650 KB and 0.2 s for 32 KB of JSON, and 1,200 KB and 0.6 s for 200 KB of HTML. [The specification](../docs/spec/table-scan.md) has the result.

## Figures

`crates/zk/examples/reading` proves generated pages, with a hidden request of 2 KB. The JSON reading takes 16 rows of four fields with every kind of check on rows, and shows a name. The HTML one takes one amount. Their readers are written for these pages, and count nesting deeply enough to have realistic numbers of states. Neither reads an HTTP head.

**The machine was busy, and the build was not a release build.** Times are for one core of a shared AMD EPYC at a load of 33 to 60, at optimisation level 2 with debug assertions. Native times are the least of five runs, and CPU time equalled elapsed time within 1%. WebAssembly times are CPU time of a bare module in Node, for the second or a later run. Proving includes the VOLE and the prover's own check.

| | States | Proof | Proving | Verifying | In WebAssembly |
|---|--:|--:|--:|--:|---|
| 4 KB of JSON | 3,224 | 383 KB | 76 ms | 49 ms | |
| **32 KB of JSON** | 3,224 | **556 KB** | **150 ms** | 45 ms | 3.0 s; 1.3 s |
| The same, with a larger reader | 63,824 | 584 KB | 188 ms | 66 ms | |
| **200 KB of HTML** | 5,611 | **852 KB** | **570 ms** | 77 ms | 9.6 s; 2.2 s |
| 1 MB of HTML | 5,611 | 1,590 KB | 2.4 s | 0.15 s | |
| 2 MB of HTML | 5,611 | 2,092 KB | 5.1 s | 0.33 s | |
| For comparison: 32 KB as a `json_rest`, on the scan | | 433 KB | 185 ms | 57 ms | 3.3 s; 0.8 s |
| 32 KB and 200 KB, with no claim on the page | | 342; 377 KB | | | 1.2 s; 4.4 s to prove |

Repeats differed by up to 25%. Building a reader takes 7 to 13 ms, and 226 ms for the large one.

A release build on a quieter machine took 105 ms and 2.2 s for the `json_rest` row. In this build a product in WebAssembly took 350 ns, against 90 then. So the times above are upper bounds, and **the times in a browser are not yet measured**.

## Options

**Stepping a table back,** one place of a stretch at a time, comes from a throwaway prototype. With stretches of 8 it made 574 KB and 1,094 KB. A reader on the scan made 1,069 KB and 1,673 KB, and took 2 s and 19 s. We kept the idea and changed the rest.

**The length of a stretch** trades committed states against messages, which take about 14 KB for each place. It now follows the text's length.

| | 4 KB | 32 KB | 200 KB | 1 MB |
|---|--:|--:|--:|--:|
| Always 8 | 418 KB | 556 KB | 1,018 KB | 3,323 KB |
| **The cheapest of 1 to 64** | **383 KB** | **556 KB** | **852 KB** | **1,590 KB** |

**Picks.** The prototype committed a bit for each stretch. That costs 42 KB for 200 KB at stretches of 8, can't tell apart two rows that start in one stretch, and would make a reader's meaning depend on the stretch's length. We commit a list of positions instead: 29 bytes a pick, and exact to the byte.

**Slots.** The prototype's slots were whole stretches, under multilinear weights. A value then lies across slots at a hidden offset, and every check would first have to shift it. Slots that start at their value need the weight of position p + k, which is easy only for powers r^p. But a polynomial of degree 2^21 leaves 112 bits of soundness.

| To repair that | Cost |
|---|---|
| 16 more bits of work | 2 million hashes a proof |
| Multilinear weights, and a committed position for each stretch that a value touches | An adder for each 8 bytes of each slot |
| Counting a value's bytes in the reader's state | The states of each field, times its width |
| **Two points, r_1^p + γ·r_2^p** | **No more messages, since the weights are public** |

**Order.** Slots that overlap add up bit by bit: two equal ones cancel, and 99, 98 and 13 make 12. We expected to commit each value's end and compare it with the next start. Rising starts are enough, if no sum of two codes is a code and the reader can't leave a value without ending it. The second is checked when a reader is built.

**Labels that write.** A step's label is any public function of its state and symbol, so writing another byte is free. The reader therefore turns every spelling of an amount or a date into one, and there is one circuit for each.

**The stretches' first states** are tied to their bits by one constraint of degree m. The prototype used a sumcheck, which would add 41 KB at 200 KB (counted) for about as many products. The symbols' claims are moved to one point and join the class layer, which saves a layer of their own.

**Distinct values.** Naming a differing bit for each pair takes 9 bits, and a selection among 300. An inverse for each 16 differences of hashes takes 8 bits a pair, and one product.

## What gained little

Karatsuba's method for a polynomial times a line, shifts in place of products for codes, and not reading slots' bytes where only their flags matter, together took 3% off the HTML in WebAssembly. The JSON's gain was within the noise. We had counted on 7%.

## Left open

- Of proving 200 KB in WebAssembly, AES takes 34%, the class and output layers 19%, the final combination 14%, the VOLE 11%, the table scan's messages 8%, and the prover's own check 7%. All but AES and the VOLE are products in GF(2^128). The class layer's first rounds could run in a small field, and the prover computes the public tables three times.
- The table scan's messages and constraints use one core.
- Amounts use the totals' Horner rule, whose bits grow with the square of the width.
- No check compares a count on the page with a number of rows.

## In a release build

`RAYON_NUM_THREADS=1 cargo run --release -p blindnotary-zk --example reading`, three runs on an otherwise idle machine:

| Page | Proof, KB | Proving, ms | Verifying, ms |
|---|--:|--:|--:|
| 32 KB of JSON | 556 | 103–106 | 31–32 |
| 200 KB of HTML | 852 | 333–343 | 51–55 |
| 1 MB of HTML | 1,590 | 1,550–1,636 | 137–210 |
