# Counting sessions in tests of real processes

Many tests run the real command against a real cluster, and count attempts, hellos or bytes. A borrower rightly replaces a
notary that is silent for a second, so on a starved machine those counts were wrong by chance.

| Option | Outcome |
|---|---|
| Don't count sessions that ended for slowness | Tried. It hides a stall that is our own fault |
| Repeat the test until one run is unhindered | Tried. It hides any fault that doesn't come every time |
| Stop the library's clock | Kept for tests that step a timer by hand. It leaves out the command and the notary's deadlines, and no silence ever ends a page |
| Longer deadlines under a test setting | Not built. The tested program would differ from the shipped one |
| libfaketime at a fixed, slower rate | Not built. Every pause would be that much longer on an idle machine too |
| **A clock that moves only while every thread is asleep** | Chosen |

`testbed::clock` looks at `/proc` every 20 ms. If no thread of the test or its descendants runs or waits for a core or a
disk, 20 ms pass. A preloaded library gives that time to the unchanged programs. It replaces the date too, since a notary
carries log time forward by its monotonic clock and compares the two. The bank's pauses and limits keep the same time, or a
busy machine would shorten them as the borrower sees them.

With a load average of about 250 on 32 cores, in an unoptimised build, one run of 114 tests had one failure, in a test that
was still on the real clock.

The cost is that a pause takes longer under load. In that run a test with a pause of 12 s took 141 s, and one with 20 s took
66 s. These tests can't see that a step computes for too long: benchmarks do. A thread that spins stops the clock, and the
test then ends at nextest's limit. The shaped link's timer did so with a few microseconds left, and now sleeps a whole tick.
`cargo test` shares a process among tests, so there they keep real time.
