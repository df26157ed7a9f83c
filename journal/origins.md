# Each loss begins a new origin

A restore began a new origin, and the operator's word that a seat is gone didn't. With two of three disks rolled back, the log then signed a second tree under its first origin, and
tiles that were served as `immutable` changed. The options were compared by argument.

| Option | Why not, or why |
|---|---|
| A new origin only if entries were lost | Nobody knows that when the log goes on. If the replicas could tell, they would need no word |
| The word is an epoch | Epochs are numbered, so each word would need `restore`'s count of numbers, and a word signed twice in one outage would halt the log. Every replica would restart, and the seat that returns would lose its whole folder though it had lacked nothing |
| Name the origin after the word, which travels among the claims | Claims lie outside the ledger, and a damaged file of them reads as empty. Two replicas could name one tree differently |
| **Name it after the tree that ends with the latest `loss` entry** | Both kinds of loss log that entry already, so one rule replaces the restore's own. Whoever has the tree has its name. Trees that differ up to that entry get different names, even under one word or one epoch's record |

**The gap before the entry.** The first leader after a word commits the surviving log's last batches before it notes the loss. The lost history may have overwritten those. So a replica signs nothing until
the tree holds an entry for each cause that it knows of. The simulation's promise `OneTree` checks the result across histories.

**A wrong guess.** `OneTree` first had no exception, and 9 of 300 seeds broke it. The eight that were replayed had rolled back every disk, and given no word. The replicas then see an ordinary power cut. Only a new origin
at every power cut would help, and that would cut off monitors and release 0.4.0 with no act of the operator. So the promise is waived when a quorum of disks goes back with no word, which is listed as a limit.

**Costs.** Every word now changes the origin, even if nothing was lost. So programs of 0.4.0 can't read later receipts, and monitors need `log keys` again. That command asks a replica for the origin,
and so needs a signed checkpoint. The index is read once for each start, snapshot or loss, and not for each signature.

**The audit isn't told to forgive.** A `loss` entry has no signature of the root, so a quorum of stolen keys could log one to cover a rewrite. An audit that saw lost entries still fails, and now says
what to do if the loss was the operator's own.
