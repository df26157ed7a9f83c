# The fleet at full size

## The question

Do 200 one-core notaries in three regions serve 1,000 proofs a second over real TCP, and 600 when a region is lost, and with what p99? Where does the time go? One machine has a sixth of the notaries' cores and none left for borrowers, no slow start between regions, and no way to cut a region off.

A fleet of 12 notaries comes first. It shows how many cores the borrowers' generators need, and whether the scripts work across machines.
