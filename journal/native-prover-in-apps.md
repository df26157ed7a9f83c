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
