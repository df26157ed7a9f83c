# Two editions of the shape's readers

## The problem

A verifier compiles the template's shape, and the readers' digests are part of the relation. Closing lists' containers had changed the markup readers and the parser with no new format, and the stored samples had been written anew, so no test noticed. Three of six pinned digests differed from the released ones.

## Options

| Option | Outcome |
|---|---|
| A frozen copy of the released crate | Not built. It is exact by construction, but 9,000 lines twice, and reports would need both crates' types |
| Choose the readers by a new version of templates | Not built. Every lender would have to sign again, even for a plain name and bound |
| Choose by the proof's format alone | Unsound. The borrower writes that byte |
| **One crate with an `Edition`, chosen by the format, which the notary's statement limits** | Chosen |

Statement 6 is statement 4 or 5 under new labels, and format 5 refuses it. The session protocol's version went up with it, so a fleet upgrades with two pools as before.

`Template::parse` opens a shape that only the older edition accepts, and keeps the newer one's refusal as its fault. Provers and `template check` refuse it, and a verdict names it.

## How exactness was checked

The released programs wrote 14 proofs, captures and signed templates, which are the stored samples. Once, the released crate was also linked beside this one, and both parsed and compiled all 560 shapes that the tests make. For 359 a claim could be formed, and each had the same readers, rooms and checks. Twelve differed only in that new syntax parsed, which was then refused.

## What stays valid

[The specification](../docs/spec/shaped-proofs.md#stored-proofs-of-format-5) has the list. Any old proof of HTML may rest on a hidden row. Withdrawing them all would end the plain name and bound, so they have a caution. CSV is withdrawn, since exports with two sections are ordinary.
