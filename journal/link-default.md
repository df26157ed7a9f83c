# A default for the link's rate, in place of discovering it

## The problem

A notary without `bandwidth_mbit` [found its link's rate by overfilling it](link-window.md). That took 370 lines with about twenty constants, and 330 more of tests. It had five known faults, three of which kept borrowers from an idle notary. It also needed an acknowledgement for every 128 KiB, each of which wakes a thread. Meanwhile `enroll` asks for the rate, the guide's commands give it, and the Helm chart demands it.

## The trial

Each row is one run of `narrow.py --notaries 1 --mbit 100 --mtu 1500 --rate 1.4 --burst 80 --event 5 6 --seconds 30`, in TLS 1.2, on six quiet cores. That is 128 borrowers, and the link carries two proofs a second. The new rows are a development build.

| The notary is told | | Sessions left by their borrowers | Borrowers who failed | p99 |
|---|---|--:|--:|--:|
| 100 Mbit/s | 0.5.0 | 0 | 0 | 46.1 s |
| | **Now** | 0 | 0 | 47.3 |
| Nothing | 0.5.0, which discovers it | 0 | 0 | 50.9 |
| | **Now**, so it assumes ten times too much | 1 of 133 | 0 | 65.1 |

So a link that is as fast as its setting loses nothing without the discovery. One that is ten times slower did better than we feared in a burst. A lasting flood is worse: in simulation, sessions on a link that falls from 1,000 to 200 Mbit/s pass the handshake's deadline, which the discovery prevented. That is the price, and a test records it.

## The default

| | Verdict |
|---|---|
| 100 Mbit/s | Safe on nearly any server, but a stored configuration without the setting would fall to one proof a second |
| **1,000** | What the guide's commands say, and about what one core fills |
| The interface's speed, from the kernel | Often missing in a virtual machine, or far above what its provider allows. Not built |

`cluster up` writes a rate that no machine fills, since its link is loopback.

We also sketched a small guard for wrong settings: hold hellos while a dozen downloads are backed up and none is fast. It shuts an idle notary whose borrowers are all slow, or read nothing. Those are the cases that made the discovery large, so we didn't build it. The verdict on a link under 4 Mbit/s stays.
