# Freezing selectors

Shapes replaced selectors in templates, but the client and the flow still had a branch for each. Every borrower also downloaded the old readers: the module took 3.85 MB with gzip, against a limit of 2.5.

## What could be deleted

The guess was that the old prover would go. It can't. A stored capture must still give proofs, and `prove --reveal` has no template, so both need selectors and format 4. Only fetching under an old template went, with the flow's screens for picking a match. The repository is as large as before. About 15,600 lines are now in two `legacy/` folders, and their lying provers are still tests.

| For pages without a template | Why not, or why |
|---|---|
| Compile selectors to a shape | A shape refuses unknown keys, and a selector names none of them. Not built |
| **Keep format 4** | Chosen. Captures need its prover anyway, and a part of a page is only genuine |

## Keeping it out of the borrower's module

| Option | Why not, or why |
|---|---|
| A crate for the old formats | Reports, policies and `Template` serve every format, and would have to be split first. Not built |
| A feature in each crate | It needs conditions all through those types, in five crates. Not built |
| **Let the linker drop it** | Chosen. Only `crates/wasm` has a feature, which leaves out exports |

Five branches led from the flow to selectors, though it never took them: parsing a template, drafting a page's proof, drafting a template's, a report's `get`, and guessing a hidden page's encoding. Each is now chosen by the caller.

The flow's module takes 2.89 MB with `gzip -9`. That saving includes the verifier and the package's other functions, and the parts weren't measured apart. Its names show 4 KB of frozen functions. Nothing but its size would show a new path to them. Its data stayed at 0.58 MB.

## What is still shared

`shaped/` and `evidence/` name nothing in `legacy/`. But `View`, `Findings`, the policy and `Template` still have members for selectors, and a request's layout is still read on a tape.
