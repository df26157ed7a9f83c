# Tenants' shares of the whole fleet

This extends [the turns of many tenants](many-tenants.md).

## The problem

[With 200 notaries](fleet-at-full-size.md), tenants within their share waited 48.6 s at the p99 of a flood. With two notaries and the same 24 tenants it had been 4.9. Such a tenant sends each notary a borrower every 8 s, and its turn there comes every 7. By chance it is often over its share at one notary, is refused, and gets a hint that is several turns long. Spreading a tenant over more notaries is like having more tenants.

Even its median was 5.2 s, since an admitted session shared the core with a second's worth of the flood's.

## Options

| Option | Verdict |
|---|---|
| A longer memory at each notary | Not built. It would take minutes to tell the tenants apart |
| Short hints for tenants with few borrowers away, so that they try other notaries | Not built. Middling tenants would do the same, and refusals already cost 14% of the goodput |
| Pass counts around in the sample of other notaries | Not built. Sixteen notaries still see too few of a small tenant, and every sample would grow |
| **Full notaries report to the leader, which divides** | Chosen. It costs nothing while there is room, and a flood in one region is divided among the notaries that it fills |

Heavy tenants go last in line and for a thread. They can't starve: the others together ask for less than is served, by the way that the share is found. A count must pass the share by one standard deviation, or chance would mark small tenants.

## Figures

Simulated, with 18 notaries in three regions, 300% for 70 s and one seed. Cells give the p50 and the p99 of tenants within their share.

| | 24 tenants, Zipf | 1,000, Zipf |
|---|--:|--:|
| Turns only | 3.8; 45.0 s | 15.5; 53.6 |
| Reports from the first refusal on | 3.0; 10.1 | 4.9; 50.7 |
