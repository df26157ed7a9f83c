# Branches on secrets, and a request's cut: a model's review

By a model that wrote none of the code. P is the borrower, N the notary, S the server and V the lender. It ran the check of `.ci/timing` on 6c96093a, attacked the fix in 954a2f7c, and read what [the review before](two-records-and-short-towers.md#not-read) had left. The findings describe 6c96093a.

**The check of timing fails: the constant-time selection compiles to a jump.** No way was found to forge a page, or to learn a secret from the messages.

## High: `Gf128::mask` branches

Since 41703ce5, which is newer than 0.5.0, `mask` extends the sign of what `select_unpredictable` gives. Rust 1.95 turns that back into a jump on x86-64, with both the vector and the portable kernels.

| Place | The secret that chooses | Seen by |
|---|---|---|
| `KeeperSetup::finish`, in `mpc/src/ot/mod.rs` | Each digit of Δ | Memcheck, and the disassembly of e1962b7b |
| `restore_order`, in `zk/src/vole/tree.rs` | Each bit of Δ. A whole loop is skipped, so the time varies too | The same |
| `offer_labels`, in `engine/src/garbled.rs` | Each bit of N's shares of a circuit's inputs | Memcheck |
| `apply_form`, in `engine/src/aes/constraints.rs` | A byte's bits. In the fold, they are N's masks | Memcheck, without the caller |

A process that shares N's core could read the history of these branches, and a P that knows Δ can forge that session. I built no such attack. Borrowers run the same source.

The sure fix hides the mask from the optimiser: `black_box(-i64::from(bit))`. The form before 41703ce5 is cheaper, but nothing obliges a compiler to keep it free of jumps, and [a tower's lookup](../tower-sbox.md) met the same fault. I compiled neither. Either needs a new run of the check.

## The run

I ran the script's steps with a fleet for each case, all at once, and three further cases. Memcheck reported 30 sites with the vector kernels and 36 with the portable ones, of which 7 and 8 weren't accepted.

| Flags of `bench` | Vector | Portable |
|---|---|---|
| The script's five cases | 20 to 74 s | 43 to 117 s |
| `--only tls13,aes256`, for SHA-384 in TLS 1.3 | 133 s | Stopped at 170 s |
| `--request 18000`, for two records | 84 s | Stopped at 170 s |
| `--only tls13,hybrid` | No session: the borrower sent no browser's hello | The same |

| Site | Judgement |
|---|---|
| `branch crypto/gf128.rs mask`, `branch zk/vole/forest.rs regrow` | The leak above |
| `branch engine/supply.rs read`, `branch engine/aes/fold.rs new` | A check's verdict, by my reading |
| `branch engine/aes/constraints.rs column` | Opened constants, in `lift_tags`. `sites.py` names the inner function above the line |
| `address crypto/gf128.rs bitxor` | Probably the accepted `bitxor_assign`, which no longer appears. I didn't keep its callers |
| `address engine/aes/tower/subfield.rs total`, portable only | Probably the accepted load of `apply`, within which it lies |
| `branch mpc/ot/base.rs pads` | **Not explained.** I didn't keep its line. The curve's multiplication has no such jump in e1962b7b |

No site lay in the silent trees or in `engine/src/circuit`. The accepted sites in `buckets.rs` are of a deleted file. The script should gain the case of SHA-384 in TLS 1.3.

## The cut

`check_delivery` holds against a server that keeps to A7.

| Attack | Why it fails |
|---|---|
| P hides the head's end, so that a later one passes for it | The walk needs a head's line breaks disclosed |
| P holds back a body's last two bytes | The request must end with the marker |
| P cuts before the head's last line feed, and waits | Node 20 and nginx 1.22 wait too |
| P cuts inside a hidden value that goes on `GET /other HTTP/1.1`, and has S drop the first record by a timeout or a limit of size | Both servers close, and never answer the second record |
| P delays the marker's last line | Every other request was whole, and P could always cut the stream |

I tried the third and the fourth over plain HTTP. In `response.rs`, a line that leaves too early or too late changes only the wait.

**Low: item 14 of the argument is narrower than the risk.** P can start the second record with a request line of its own. So a server that forgets a partial head and stays open would answer P's target. One that takes each read for a request would answer the cut head, and its answer to the rest would pass for the marker's. Both break A7, which one record never tested in this way. The item should name them.

**Low: `has_surplus` is a weak sign that the marker's answer is a memo.** It partly looks for the true answer further on, and a withheld record leaves none. The page's own tail still gives the memo away, unless a record ends with the memo. It needs a server that miscounts a length, prints raw line breaks and answers a cut head.

## The rest

I read the changes from e1962b7b to 6c96093a in `zk`, `crypto` and `engine/src/circuit`, the linear test's weights, and the session's `Extent::Cut`. I found no fault in soundness or wiping.

- A packed weight keeps exactly its low 42 bits, and a test checks each.
- A wrapping addition still forces its top lane to zero, and AES-256's schedule follows FIPS 197.
- The smaller tables in `zk` are the prover's alone.
- The new buffers of weights are allocated once and wiped. Copies on the stack remain, as before.

## Not read

- The vector kernels' lanes, the tower's tables, and the silent trees' code.
- The client's survey and pacing.
- Any build for a browser or for Arm, where `mask` may branch too.
