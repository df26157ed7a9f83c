# Paging holes, approvals and outside formats: a model's review

By a model that wrote none of the code. It read 69caaeb5, compiled nothing, and ran the programs of that day against a mock bank and a local fleet. The findings describe that commit.

**A template can have a POST sent that the borrower never made.** No false `valid`, leak, panic or unbounded work was found.

## High: a list overwrites a value that the rules for sending have judged

`check_sending` compares a POST with the one that the bank's page made, by the holes' values at that time. A field's value can't replace one of those, since `set_hole` refuses. But a cursor and the ids of `pages.each` are set without that check.

In each case the borrower had posted `{"op":"viewStatement","n":1}`, and allowed only what the extension does.

| The template | The bank got | Run with |
|---|---|---|
| `"op":"{{id}}"` with `each`, and `n` as its own key | `"op":"payAll"`, an id from the list | `prove` and `template try` |
| The page's POST with `"op":"{{next}}"`, and a list of POSTs by the cursor `next`, with `n` as its own key | `"op":"payAll"`, the cursor | The same |
| A list of GETs by the cursor `next`, and then the page's POST with `"op":"{{next}}"`. It needs no tick | The same | `template try`. `prove` sent that POST before it had a cursor |

By my reading, a renewed POST can differ from its approval's screen in the third way. The proposed fix is that `check_sending` judges the values without any hole that a cursor or `each` fills.

## Low

| Place | Finding |
|---|---|
| `template/src/parse/period.rs` | A day in the URL's fragment counts as sent. So does one under any key, as in `v=2026-10-01`. Only the author can write either |
| `Opened::check_delivery` | It does what the argument says. But it takes a cut in a request of any length, though an honest prover cuts only one of over 16,384 bytes. I widened [item 14](../../docs/spec/argument.md#what-doesnt-go-through), as [the review before](branches-and-cuts.md#the-cut) asked |
| zstd | A skippable frame is refused, and a frame's checksum and stated size go unchecked. TLS authenticates the bytes |
| brotli | Bytes after the stream pass if they lie in the reader's buffer of 4 KB. They are searched for the login too |
| Witnesses | Only Ed25519 is read, and C2SP's tlog-witness now recommends ML-DSA-44 |

## `full_links_stay_full…` at e556fa50

**It isn't as strict as 0.5.0's to the letter, and I found no regression behind that.** The bounds on goodput and on both kinds of tenant are the same. Waits had to be usual from 125 s on, and now from about 132 s, or 137 s at most. They must stay so for 75 s in a row, where two windows of 25 s were checked.

This build fails the old assertion, with a p99 of 3.21 s for arrivals from 125 to 130 s. But at the test's 42.7 proofs a second, about 70 of these arrivals are still queued at 125 s. Arrivals and the fleet draw from one generator, so each change of the product draws another workload. With seeds 1 to 6, waits were usual from between 130 s and over 145 s. Arrivals need a generator of their own. I didn't run 0.5.0's simulation.

Four tests of links whose rate is unstated went with that mechanism, in 86e0466b.

## Read without a finding

- The approval: a press needs that screen's id and its tick, both renderers start unticked, and each attempt asks again. The rules for `renew` and `visit`.
- The verifier's side of `each`: no page can be skipped, the counts must agree, and ids of different lengths are unequal.
- The search of a document's raw bytes. The halved tables in `zk`, which are the prover's alone.
- gzip's members and trailing bytes, brotli's large window, and the bounds on zstd's window, blocks and total, with the sources of `ruzstd` 0.9.1 and `brotli-decompressor` 5.0.3.
- GREASE, the order and lengths of X25519MLKEM768's shares and secret, the checks of points, the sign of a downgrade, and the clear key schedule with SHA-384. I compared these with the RFCs from memory.
- `add-checkpoint`, against C2SP's tlog-witness. Signed notes and cosignatures, from memory.
- The archive's puts. None is conditional, and none needs to be, since a name fixes its content. The label is the exception: two fleets that start in one empty place at once can overwrite it.

## Not read

The circuits of SHA-384 and AES-256, the vector kernels, and the archive's pruning. I ran no browser and no phone.
