# Templates of version 3 in browsers, and whole documents

Version 3 worked through the command, and every other surface still used older templates. Porting their tests showed what it lacked.

## Whole documents

No shape could show a body, so ending older templates would have ended proofs of a PDF in the extension. Their review was poor anyway: it printed the file as text, and listed its `/ID` as a code to beware of.

| Option | Why not, or why |
|---|---|
| Keep version 2's prover for `body` | It keeps all that was to be frozen |
| A shown field as wide as the file | Slots hold 256 bytes by default, and every byte would be committed though none is hidden. Not built |
| **Disclose the body like framing, and read only the head** | Chosen. The argument is unchanged, and type, status and age are held as for any page |

A document is a PDF, PNG or JPEG. HTML was left out, since it can hold a token that was never sent, which the exact search misses. The review offers a copy to save, so that nothing of the bank's runs in the extension's origin. The phone package can't save files, and names only the kind and size. The limit is format 5's 4 MiB, where it was 16.

**It is slower than version 1 was.** From the bank's page opening to the proof, in Chromium at a load of 230, one run each: 300 KB took 7.9 s against 4.1, and 3 MB took 37 s against 7.9. Format 4 discloses the server's key if nothing in a response is hidden. Format 5 always hides the head, so it proves the AES of every block.

## The review

Consent lists each constant by its place, and all of the shape's text. Drawn as it came, that put markup and JSON pointers above the Share button. The review now has one row with the constants' words, and the exact text under "Details". An item that the flow doesn't recognise is still drawn in full. A shown text that looks like a token keeps its check box.

## A changed proof in the example

Referring it to an officer would have let them approve what isn't valid, and their decline counts against the applicant later. So it is no decision: the proof is kept, and is verified again with the amendments.

## Waits

The guess was that proving during the review needed new code. It didn't: the flow's worker already sends the preview before the slow part.

`npm run bench -- --runs 3 --login-seconds 6`, in Chromium on 20/100/40, with debug notaries, on 32 cores at a load of about 200. Each wait starts when the bank's own page has its data. Cells are the median and the range.

| Page | To the review, s | To the proof, s | Proof, KB | Lender's first check, s |
|---|--:|--:|--:|--:|
| 32 KB of JSON | 0.58 (0.56–0.61) | 1.25 (1.23–1.53) | 558 | 1.39 |
| 200 KB of HTML | 0.64 (0.63–0.94) | 3.76 (3.54–4.86) | 1,059 | 2.05 |

The worker takes no events while it proves, so "Don't share" waits for the proof too.
