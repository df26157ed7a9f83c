# A stated header of commas made `verify` take 5 GB

**Found by** a model that tested the protocol with altered proofs.

**How it showed.** Anyone with a genuine proof could put 190 MiB of commas in place of a stated header or a shown amount, and seal the file anew. `verify` refused it, but only after taking 27 times its size. The service verifies one proof for each core at once.

**Cause.** The shape's limits of 255 and 30 bytes were checked after the text had been split into a string for each comma. Only some lists had a limit while they were decoded, and no text had one. Hidden runs, records' endings, attestations, old templates' picks and a capture's groups had none either.

**Fix.** `format/bounds.rs` has the limits of every format, and of captures. A list's stated length is checked before room is made for it, and each item before the next is read. The reader of lists demands a trait of its items, so a new kind of item can't be added without deciding its limit. Runs and endings are limited by their session's own ciphertext, since 64 sessions could otherwise each have the most.

The same mistake stood in two more places. Formats 1 to 4 made a string for each coding in a header, and now stop at 2,048. Each page's view copied the bound text, which has no limit. One of over 128 KiB is now read only if it is the lender's own.

The check that an encoding is canonical now compares as it encodes, which saves a copy of the file.

**Tests.** `tests::shaped::bounds`, and `crates/cli/tests/memory.rs`, which runs the command and a full service under a cap on memory. Both of those died of it before the fix. The first case's proof of 64 MiB now takes 149 MiB, down from 1,752.

**Not done.** The finder suggested a smaller file limit for shapes. It would gain nothing, since a verifier also opens formats 1 to 4, whose records may fill 192 MiB.

**What is left.** A borrower commits to records of their own choice, and false ones fail only in the zero-knowledge part, which depends on reading them. So whoever pays for a real session with the lender's bank can still use the limits that an honest page of that size would: by estimate seven times the file's size, and one limit of effort. `--max-proof-mib` and `--jobs` bound the service's total. Nobody has searched for the slowest template that `--inspect` compiles. Its size and its readers' states and edges are limited.

**Cost.** No format changed. `--inspect` needs `--bind` for a bound text of over 128 KiB, which no command line could have given.
