# A review of the fleet and of what the log assumes

Model-reviewed in one short pass, mostly by reading, by a model that wrote none of this code. It looked for a wrong verdict
from a revocation, a limit that can be passed, a place that isn't given back, a hang, a file of 0.1.0 that no longer opens,
a lost entry and a second order.

## Found

| Fault | Evidence | Outcome |
|---|---|---|
| A browser that died after its server was dialled kept its place at the relay, and held up a drain, for 10 minutes | `a_dead_browser_loses_its_tunnel_and_a_live_one_outwaits_a_slow_server` failed | It is pinged, and cut off after 15 s of silence. The place is free at most 10 s later |
| One address, with one ticket, could fill its tenant's share of a relay. With one marketplace that shuts out everyone | `one_address_cannot_take_its_tenants_whole_share` failed | It gets four fifths. Two addresses can still fill the share |
| `revoke` stopped at the first refusal. During an upgrade, a waiting `--retired` kept a stolen key's `--from-index` out of the log | Against three replicas of 0.1.0, the log lacked it before and held it after | The rest are sent too. Its test has the log refuse a revocation under a second name |
| `--from-index` took an index beyond the log's end, which spared a thief until the log got there | Read in `revoke` | It is refused before it is signed. Offline that can't be known, so `--publish` fails until the member is barred |
| A leader that knew fewer than a quorum of clocks carried log time on from the last entry, and after an outage took a session dated before a theft's margin | With its greetings lost and every clock two hours on, it logged a session two hours old | If a clock that it knows is over a minute ahead, it commits nothing and hands over |
| A second repair deleted the replica's present contents and kept the older ones set aside. Those stay for a whole pass of the scrubber, or for ever after a fork | Read in `set_aside` | The latest contents go to `again/` there (`13f1f66`) |

TCP keep-alives would have been less code than pings, but behind a proxy they only test the proxy. Pings on a timer alone
would wait behind a large page on a slow link, so one also follows each 32 KiB.

A leader without clocks could have taken its own, but then one wrong clock would move log time for good. Committing nothing
wasn't enough either: its heartbeats were still answered, so it could neither resign nor be replaced, and the log stood
still for the test's 90 s. It has to hand over, to a replica that it doesn't know to be alive.

## Left as it is

- A dead browser that was still waiting for its login keeps its place at the relay for 10 minutes, though it doesn't hold up
  a drain. A sleeping phone looks the same.

## Checked

- **Revocations:** each scope against the judge's window, both encodings, and the signed message of a revocation by index.
- **Old files:** a folder made by 0.1.0's `cluster up`, with a revocation, started under this release, took both new
  revocations and passed `log audit`.
- **Limits:** tickets and asks, the lobby, `X-Forwarded-For`, the relay's allow-list, the notary's deadlines, heartbeats,
  resting sessions and key rotation; `enroll`, `drain` and the foreign-language interface.
- **openraft 0.10.2:** a purge waits for its snapshot, which we have synced by then. The replication loop leaves a stream of
  appends at its first error or conflict. `allow_log_reversion` only resets the leader's record of a follower, so safety
  rests on our gate and floor, as the code says.
- **fjall 3.1.13:** it syncs the journal before each flush and rotation, so no table is ahead of it. A manifest is synced
  before `current` names it, and `current` has the layout that we read. Journals rotate at the first flush past 64 MB.

No way to two orders was found.

## Not checked

The status page and command, the notary's reports and metrics, the log's models, cosigning and leadership, and fjall's
recovery and compaction. No fault was injected into the log. Through the relay, Chromium outwaited a server that
was silent for 20 s and got its 3 MB; pings weren't tried in Firefox or through a slow proxy.
