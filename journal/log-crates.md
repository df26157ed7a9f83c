# The log's three crates

**The problem.** One crate of 24,700 lines was the log's client, its server and its rescue tools. A notary linked Raft, the store and an old database to send two appends, and one match routed 44 kinds of request. A model's review of 0.5.0 found this by reading.

## The messages

Requests are one enum, whose variants are numbered on the wire. Five payloads in it and in the replies hold Raft's types.

| Option | Why not, or why |
|---|---|
| Those payloads as bytes | That adds a length, so 0.5.0 couldn't read them |
| A second enum for replicas | Both would need their numbers written by hand, and could collide unseen |
| Plain copies of Raft's types in the client | Hundreds of lines that no client reads, and a conversion for each batch |
| **A type parameter** | Built. The compiler still numbers the variants. A client's payloads have no values, and the samples of messages pass unchanged |

A backup asks for its restore point on a connection of its own, since a reader's connection can't decode one.

## The tools

Audits, backups, restores and recovery read the store's own files, so `log-tools` uses much of `log`. Those modules are public and hidden from the documentation, so the compiler no longer finds unused code among their public items. The replica's tests use the tools, which makes a circle among the development dependencies only.

## Old levels

A fleet upgrades one release at a time, and 0.5.0 speaks level 7. The fallbacks for levels 4 to 6 went, with about 480 lines including their tests.

**A wrong guess.** `StatusUnless` seemed to be only 0.4.0's. But a client of 0.5.0 sends it if a detour has answered before the replica itself, and would repeat it for ever after a refusal. It now gets a whole status. That release's notaries also still ask `KeyDigests`.

**Checked** with real processes: three replicas of 0.5.0 were upgraded in turn under its notary, and a new notary ran on old replicas. At each step a proof was made, and both releases' `log check`, `log backup` and `status` passed.
