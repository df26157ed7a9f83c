# Regions, and two pools of notaries on one log

## The problem

With a third of the notaries upgraded from 0.1.0, half of both old and new borrowers failed. Separate lists didn't help,
because each greeting named notaries of the other release. Greetings also named far notaries as often as near ones.

## Keeping versions apart

Only the last was built.

| Option | Why not |
|---|---|
| Both protocols in one program | A second engine to keep correct, for a few days' use |
| A second log for the new release | Two orders, and lenders would need both |
| Each notary filters its own sample | Notaries of 0.2.0 can't learn to, and they are the ones whose borrowers fail |
| **The log's leader draws each sample from the asker's version** | Replicas must be upgraded first, which they already were |

A new notary reports with a new kind of request, which an old replica is never sent. We first meant to add a field to the old
request. An old leader would have ignored it, and put the new notary in old samples. Reports of the old kind form
their own pool, with no code that knows of 0.2.0's protocol.

The wire's version changed too, and that helped by luck. A borrower of 0.2.0 gives up when its *offer* is refused for its
version, but passes over a notary whose *greeting* it can't read. So one that remembers a notary from before its upgrade loses only a dial.

`tools/bench/upgrade.py` upgrades five replicas and then four of six notaries under load, starting from unchanged 0.2.0
programs. In each of two runs, none of 307 old and 141 new borrowers failed, the longest wait was 2.7 s, and the audit found all five replicas
in agreement. In an earlier run the shared machine starved the two old notaries, and 14 old borrowers were refused until they gave up.
The old pool can't overflow into the new, so it needs its own room.

## Where a region is written

A table of regions in `client.toml` was the obvious form. But lists of addresses also travel in a marketplace's signed
asks and in the browser package's settings, and each would have needed a new format. So the region is part of the entry,
`eu=host:7001`, and every list that exists carries it. No address could contain `=` before, so old lists mean what they did.

A sample has 12 of 16 from the asker's region, and a greeting 6 of 8. The rest are for the borrower whose own region is
full. We didn't measure other splits.
