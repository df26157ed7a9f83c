# The native prover in React Native

## The problem

On a device four times slower than ours, the WebAssembly prover takes 13 s from cold, and the native library 2.9 s. No phone's WebView can share memory between threads, so [the package's prover](react-native-host.md) can't catch up.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The interface | A second host in Kotlin, with its own screens. Every rule would be written twice | The WebView's three messages, as text. `Prover.tsx` picks one, and the same tests run on both |
| How actions reach JavaScript | Events, which can be sent before anybody listens | JavaScript asks for the next one, and gets a promise |
| Where the module lives | In the package, behind a condition in its Gradle file. We can't run Gradle, and a mistake there would break apps that don't want the library | A second package. Installing it is the switch |
| A phone of another processor | Fail | The WebView, which stays in the app for iOS too |

All that can run without Android is in `Provers.kt`, which the tests drive on a desktop JVM with the real library. The Java around it only passes four calls on. Debian has no `android.jar` and no React Native, so that Java has never been compiled.

iOS has no native module, since we have no Swift compiler.

## Results

These are of 3c40c5c2, in release builds, in [the browsers' quiet series](browser-threads.md#results). The command was `web/phone/test/bench.ts --runs 1 --usual-length 3900`, with `--native` for the library. Chromium and the desktop JVM shared four cores, and both were slowed four times. The link was 8/30/70, and each run downloaded 14 or 15 MB. The wait is from the login's end to the review.

| Prover | The login takes | Runs, s | Its process, MiB | Target |
|---|---|--:|--:|---|
| Native | 10 s | 1.47, 1.27, 1.30 | 139, 139, 138 | 1.0 s: **missed** |
| In the WebView | 10 s | 7.17, 7.27, 5.36 | 255, 252, 249 | 1.0 s: **missed** |
| Native, with `--login-ms 0` | Only the bank's check, 1.5 s | 1.95, 2.28, 1.90 | 140, 133, 133 | 3.5 s from cold: **not shown** |

- The native prover takes 0.18 of the WebView's time. Release 0.5.0's app was not timed beside them, so there is no ratio to it.
- The manual gave 2.4 s for the WebView. A later study on a busy machine found 3.9 to 15 s in 0.5.0. We haven't traced the gap, and can't say whether the WebView has become slower.
- The last row is no cold proof. The prover works during the bank's check, so from the consent it takes at least 3.4 to 3.8 s.
- The target for memory was 100 MiB. The JVM's process is above that, and we didn't measure the library's share.

**The benchmark's first native run went round its link.** It showed 0.5 s, unslowed, and 0.0 MB downloaded. A native borrower resolves names itself, so it may dial notaries at the loopback addresses that they advertise. They now advertise the link, and a run fails if under 1 MB passes it.
