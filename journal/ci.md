# A CI that can be trusted

**The problem.** `.ci/run` took 26 minutes and refused two of four sound changes. Eleven bug files describe tests that failed by chance.

## What we changed

| Cause | Change |
|---|---|
| The workspace was compiled twice, since tests switch on other features: 2 min 13 s more on a busy machine | The suites use the programs of the tests' build. The linter checks the other |
| `.ci/interop` rebuilt the command's tests with a feature, beside the browser tests | Those tests are ignored ones, in the one build |
| `.ci/bindings` ran cargo three times and `kotlinc` twice, also beside them | It builds in the first phase. A later lane that prints "Compiling" fails |
| 65 test programs ran in turn | cargo-nextest runs all tests side by side, the longest first |
| Simulations starved the tests that keep real deadlines | They run under `nice` |
| Browsers shared the machine with all of that | They have a phase of their own |
| The longest browser file took 8 minutes, one browser after the other | The three longest run in both at once |

No test is retried, and none was dropped. The programs that the suites run now have the features that tests switch on.

From a fresh clone on 32 cores, with the tools installed, a run took 14 min 34 s beside other work. On an idle machine the first phase takes
5 min 30 s, and its longest lane is the WebAssembly module.

## Not done

Browser tests that count sessions still run on real clocks. Their logic lives in the extension's TypeScript and the client's `fetch`, and
neither can be driven without a browser and sockets yet. Moving the tests first would mean writing them twice.

## What failed

Running everything at a load of three times the cores found two faults that an idle machine hides: [a slow server's hello](bugs/dropped-hello-taken-for-a-refusal.md),
and a press whose button scrolled away. We took a third failure for one of timing, and it was a real refusal. Its assertion now prints the error.

We tried to compile the tests faster. At `opt-level = 1` the workspace took as much CPU as at 2 (46 minutes against 45). With only the arithmetic
optimised it took 27, but futures then overflowed a thread's 2 MiB stack, and some tests took over three minutes.

## A profile for timing

The command and `bench` on 32 idle cores. Each build was timed once. The edit adds one function to `engine`. The CPU is the notary's for a TLS 1.3 proof, in three runs of eight proofs.

| Profile | Cold, s | After the edit, s | CPU, ms |
|---|--:|--:|--:|
| `release` | 123 | 58 | 148–164 |
| **`quick`:** incremental, no LTO across crates | 77 | 5 | 149–163 |
| The same, with the crates that do I/O at `opt-level = 1` | 70 | 5 | 163–180 |
| No LTO even within a crate, and all but the arithmetic at 2 | 62 | 4 | 298–335 |
| The same at 1 | 56 | 5 | 313–340 |

We guessed that optimising only the arithmetic would be enough. But the last two rows take twice as long to run, so they can't time anything.
No row builds from cold in a third of the time.

## Later chance failures

Repeating the tests of real processes found three races in the tests themselves. One cut a session after a number of turns, which varies when flights cross. One showed a place while the notary's seat was being freed. One killed a new log's replicas before the third had joined, which leaves the log waiting for that seat.

A fourth failure was the product's. The test of proxies opens sixteen sessions that download nothing, and [the link's window](link-window.md) took seven of those for a full link. That test stated its link's rate until the fault was [fixed](link-window.md#borrowers-who-download-nothing).
