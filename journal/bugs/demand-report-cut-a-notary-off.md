# A report of demand cut its notary off from the log

**Found by** a model that tested the limits, with a flood from 2,000 tenants at a notary 160 ms from the log.

**How it showed.** The notary attested nothing while the flood lasted, lost five of six POSTs that the bank had served, and said that it was ready.

**Cause.** A full notary reports up to 1,024 tenants a second, in one request of up to 16 KB. The limit on a request, 4,096 bytes, was a private constant of the replica, which hangs up at a longer frame. Every append on that connection died with it, and the client sent the same report on the next one. No test had sent more than one tenant.

**Fix.** The limit is `rpc::MAX_REQUEST`, which both sides use. A caller never sends a longer frame: that call fails at once, with the sizes, and the connection stays. A report goes in parts of 254 tenants, a number that is computed from the limit. The parts are sent together, so they cost no round trip.

| Option | Verdict |
|---|---|
| Raise the replica's limit | A new notary would still be cut off by a replica of 0.6.0, and the next message that grows would do it again |
| Report only the 254 largest tenants | The leader divides what was served among all tenants, so the shares would be wrong |
| A second connection for reports | It doubles the leader's connections, for a message that is harmless once it fits |
| **Parts, and a check by the sender** | Chosen |

**The same mistake elsewhere.** We built each other request at its largest: nine seats, names of 63 characters, and the largest numbers. All fit, also when wrapped for a detour. So do the messages between a borrower and a notary.

**Tests.** `crates/log/tests/cluster/sizes.rs`, and `the_largest_message_of_each_kind_arrives` in `crates/wire`.

A notary of 0.6.0 keeps the bug until it is upgraded, whatever its replicas run.
