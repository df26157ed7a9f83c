# What idle notaries cost the leader

**The problem.** 5,000 idle notaries should take at most 0.3 of the leader's core. They don't yet.

`log-load`'s stand-ins now send what real notaries do: a report into a pool, which is answered with a sample of 16, and two questions about their keys. With three replicas, a development build and six shared cores, three rounds took 1.31, 1.06 and 0.88 cores:

```sh
log-load --replicas 3 --notaries 5000 --seconds 10 --rounds idle --repeat 3
```

That is 3.9 requests a second from each, at about 45 µs. The profile is flat. A quarter is the kernel's, a tenth the allocator's, and much of the rest is a task for each answer and a new place in the lobby at each request.

| Option | State |
|---|---|
| An idle node polls with each report, in one packet, and once between two. Ready answers get no task, samples are shared, and a node takes a new place in the lobby every 5 s | Written, but neither measured nor through the simulation, so not taken |
| One poll a second, with revocations pushed | Not built. After an election, some idle notaries would have heard no leader for over 2 s, and refuse sessions |

On a machine at a load of 300, two runs never got all 5,000 connected, one before that change and one after. The replicas closed every new connection for a minute. Handshakes that miss their 2 s and are tried again may keep each other late. That wasn't traced.
