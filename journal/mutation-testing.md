# No guard without a test

## The problem

An honest proof passes whether or not a check is there, so a check without a test can be lost unnoticed. cargo-mutants changes one operator, arm or function at a time and runs the tests. It never leaves a check out, so `.ci/mutation/guards.py` adds a mutant for each that does.

## Making it affordable

| | One mutant | |
|---|---|---|
| cargo-mutants as it is | 24 s, over a sample of 55 from `proof` | A build and the crate's tests for each: 31 hours on one job |
| **All in one build, each behind a switch** | 2.5 s, over 3,568, with at most 15 CPU seconds of tests for each | Only the tests that reach the mutant run, cheapest first |

Both times are for one job on a crowded machine. The list of mutants is still cargo-mutants', and it builds those that don't compile behind a switch: constants, struct fields, and changes that compile in no form. 38 of the sample have a switch, and got the same verdict both ways. Behind a switch the limit on a test is in CPU time, so load makes no mutant seem caught.

## The counts

*Before* is the first run over each crate, when the left-out guards had already been given tests. *Caught* includes mutants that hang. *Unviable* ones don't compile.

| Crate | Made, before | Survived, before | Made | Caught | Unviable | Survived |
|---|--:|--:|--:|--:|--:|--:|
| `proof` | 1,007 | 70 | 1,041 | 875 | 155 | 11 |
| `template` | 639 | 60 | 644 | 553 | 88 | 3 |
| `statement` | 47 | 14 | 47 | 32 | 15 | 0 |
| `trust` | 325 | 26 | 325 | 259 | 61 | 5 |
| `page` | 2,274 | 242 | 2,302 | 2,016 | 266 | 20 |
| `log` | 41 | 3 | 41 | 29 | 9 | 3 |
| `session` | 321 | 32 | 317 | 199 | 109 | 9 |
| All | 4,654 | 447 | 4,717 | 3,963 | 703 | 51 |

The first run left out the slowest test of `proof`, gave a mutant of `session` 100 CPU seconds, and rebuilt `page`'s constants only after its first new tests.

Every survivor that is left has its reason in [`accepted.toml`](../.ci/mutation/accepted.toml). Twelve change only speed, six only words that no user sees, and one leaves out a check that the lender repeats. The rest give the same answers, as far as a model's reading of the code can tell.

## What the survivors taught

**One real fault.** No test reached the first edition's search for an id, which every HTML proof of release 0.1.0 needs. So we ran that release's readers and today's over 74,908 random pages that the release could prove, and compared what each asks of every hidden byte. A `<template id=…>` before the field made an honest proof fail, on 345 pages. That is fixed, and `released.jsonl` keeps 19 of the release's answers. Another 1,329 have a `meta` that may name the encoding inside the field. They [stay refused](../docs/spec/pages.md#earlier-formats), since the hidden value decides how the field reads. On the rest the questions are the same, though today's stricter rules refuse 5,556, such as a hidden element, and change the text of 12,143, mostly in white space.

**Both sides share the code, so a round trip proves little.** Each of these survived the first run:

| Mutant | What it would allow |
|---|---|
| An attestation, or a signing key's certificate, signs no bytes | One signature serves for any session, or any key |
| The fingerprint is of the zero block | The notary learns GCM's H |
| TLS 1.3 tags a Finished | A tag's mask is a block of the server's keystream, which is so used twice |
| A response whose nonces are all equal counts as sorted | Forged tags |
| A lender's options in JSON read as absent | A check is skipped |
| A quorum is `n % 2 + 1` | Right for three replicas only |
| An acquittal checks nothing | A notary's false secrets pass for the server's fault |

The command's tests, which aren't run here, would have caught some of them.

**A refusal can come for the wrong reason.** The test that an error's object is no empty list passed because it also hid a key. An honest page now checks that rule.

**Random pages miss rare turns.** Thousands of them never showed the effect of four equal formatting elements, though they contain such runs. `reading/browser.rs` has one case for each turn.

**Limits are a part of the format.** Where a relation ends and what a search costs decide whether a stored proof verifies, so those numbers are pinned.

## What it doesn't show

- Of `log`, only `judge.rs` and `signatures.rs` are mutated. `engine`, `mpc`, `zk`, `crypto`, `tls` and the services never were.
- The last counts come from several runs with `--again`, which keeps the verdict on a mutant that was caught or unviable. No single run has covered all.
- The guards are found by patterns, which miss one that is written another way. A check that was never written has no mutant at all.
- `accepted.toml` names a mutant by its file and its line's text, so two equal lines share a reason.
