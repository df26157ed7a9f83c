# An online registrar for notaries and relays

## The problem

Each notary needed an `enroll` with the root key, and two processes with one identity were reported as a theft. A fleet that scales had to enroll spares ahead, and `ticket -o` listed them all: with 10 of 50 running, the median wait was found to go from 0.2 to 0.6 s.

## The certificate

A certificate's optional seat was one byte, 0 or 1, which is also how an enum's variant is encoded. So it became an enum with more variants, and every stored certificate keeps its bytes and its signature.

| Option | Outcome |
|---|---|
| A lease holds the registrar's whole certificate | Rejected. The type would be recursive, so a decoder would need a limit on depth |
| It holds the registrar's key and the root's signature, and the verifier rebuilds the rest | Chosen. 285 bytes against 145 with the tests' names, and one more signature check. The role `registrar` is rebuilt, never read, so no other role's certificate can stand in |

A leased name is `NODE@REGISTRAR`. It can't collide with an enrolled one, and a borrower can tell from a name alone which notaries count as one.

## The credential

A bearer token would need a second kind of secret file, a list at the registrar, and its own revocation. A certificate from the root reuses mutual TLS and `revoke`. It names one registrar and one role, so a relay's credential gets no notary's lease. The lease repeats the credential's key, so the log and verifiers enforce its revocation, and the registrar needs no log. The cost: a new credential needs the root key. Tokens of a platform, bound to one pod, would be stronger, and were not built.

## Renewal

A new key at each renewal would change the node id under sessions in flight, so the key stays. Then connections to the log outlive the lease that they showed. Refusing their requests would fail honest sessions. A replica closes such a connection instead, 15 minutes after its lease's end, and the node dials again with the new one. In one run on a busy machine no append failed, and the longest gap between two attestations was 0.5 s. A signing key carries a lease, so it is replaced at each renewal, and leases are dated an hour back to cover sessions that the new key must sign.

## The log's state

The plan was to expire leased notaries from the table of active keys by date. That table is stored with each segment, so this meant a new format. But it exists so that a restarted notary can retire its dead predecessor's keys, and a leased identity never restarts. Leaving leased notaries out needs no format and no clock. Two tables in memory also grew with every identity ever seen, the callers at a replica's door and the counts of keys. Both are bounded now.

## Two notaries from a large pool

Counting a pool as one made a borrower dial its members in turn to find a second party. Greetings already name eight others, so the chooser now prefers an address that is said to be of another party. With 160 leased notaries and one other, on a simulated clock, over 40 seeds:

| | Mean rounds of dials |
|---|--:|
| In turn | 96 |
| Following names | 15.5 |

The guess beforehand was under 12. Names in the borrower's list would make it one round, at the price of a new `client.toml`. Two pools of like size need neither.

## Runs

The test of a fleet that grows from 3 to 20 and back was run once with 12 borrowers in place of 4, and leases of 20 s, in a debug build on a busy machine. All 267 proofs verified, from 19 notaries, and the bank saw 267 requests. The log took 152 signing keys, most of them for renewals.

A log of three 0.4.0 replicas was upgraded one at a time beside a 0.4.0 notary and a leased one. The old notary was ready after each step. The leased one was refused until the third replica was new, and then served. The audit passed.
