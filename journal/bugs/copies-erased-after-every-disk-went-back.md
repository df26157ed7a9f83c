# After every disk went back, the last copies of four entries were erased (open)

**Found by** the simulation's watch over last copies, in one of about 10,000 seeds: `log-sim replay 8006321 --case rollbacks`, at abd27e6e.

**How it showed.** All five replicas start from their backups. Entries 50, 51, 52 and 56 had receipts, and their bytes are still in those folders. Ten seconds
later they are in none.

**Cause.** Not traced. Our guess is that a backup held them as unconfirmed batches, which the next leader overwrote. No replica could know of their receipts.

**Test.** None yet. It hasn't been tried on real processes.
