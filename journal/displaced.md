# Borrowers whose notary or region is lost

## Back to the front of the line

In a full fleet, one borrower whose notary had died was refused for 37 s, until its deadline. Only refusals carried a place, so a borrower who had been admitted at once came back as a newcomer.

| Option | Verdict |
|---|---|
| The hello says that its notary died | Anyone can say so |
| The next notary checks that with the log | The log notices after 3 s, and the borrower comes after 0.3 |
| A pass with each admission, which goes ahead of all places | A new thing to save up, with limits of its own |
| **An ordinary place with each first admission, dated as the front of its tenant's line** | Every rule for places holds already |

Such a place is no older than one that waiting would have earned, counts only within its tenant, and is never renewed. It costs one signature a session. In simulation, one of four notaries froze at 110% load. Over four seeds, the slowest of its borrowers had a proof 10.3 to 17.6 s later without such places, and 5.5 to 7.2 s with them. At 300% they gain nothing, since the admitted have all been refused before.

## A notary that has lost the log

It held a repeatable request for 10 s, so those took 12 to 15.

| Option | Verdict |
|---|---|
| Abort after 2 s | Loses a POST that ten seconds would have saved. If the whole log is down, it costs every login an attempt for nothing |
| Stop the heartbeats | Needs no new frame, but the borrower gives up after a second even if no other notary has the log |
| **A heartbeat that says so** | The borrower seeks a spare, as for a silent notary, and leaves only once that is set up |

Writing its test showed that a borrower never left a large region whose notaries were all closed: the loads that it had heard of the others there were from before the cut. Two closed notaries now speak for their region. Applying that to notaries that had already greeted the borrower sent 5% far after an outage of the whole log, and took that p99 from under 9 s to 11.6. So only a search for a spare does so.

## Choosing a region

Displaced borrowers went to the farther region too often, for two reasons. They weighed load fourfold, to spare the nearer region's own borrowers. And dials within a quarter of each other counted as equal, which from 190 ms away made 240 ms look as near. The weight is gone, and noise is at most 40 ms of a dial.

A dial now stands for eleven of its own length, not sixteen. That is 18 round trips and four for slow start, which fits 5.9 s at 240 ms and 1.6 s at 40.

These are the simulated p99s of the 30 s after a loss, for 18 notaries and seeds 1 to 3. The model's sessions were still the long ones of 0.5.0, with towers.

| Lost, at 50% | Before | After | The next region's own borrowers, before | After |
|---|--:|--:|--:|--:|
| a | 6.8 to 7.3 s | 7.1 to 7.9 | 3.6 to 4.0 | 4.0 to 4.7 |
| b | 9.2 | 7.3 | 3.3 to 3.4 | 3.7 to 3.8 |
| c | 11.6 | 11.5 | 3.2 to 3.4 | 3.6 to 3.7 |

So it is a trade, and a smaller gain than we expected. With one region of three lost at half load, the next is exactly full, and whoever spills to the farthest sets the p99. A test held that region's own borrowers under 3.5 s with b lost at 60%. They now wait 4.2 s, and its limit is the cost of the longer way.
