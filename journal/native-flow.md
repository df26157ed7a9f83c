# The flow in native apps

**The problem.** Kotlin had only blocking calls that take a login's values. A native app would have had to write the consent, the review and the counts again. Two of the flow's guards were also left to each host: the gate that holds writes while a count is stored, and the check on whom an ask may have dialled. The one Rust host, in our tests, had neither, and nothing complained.

## Where the gate lives

| Option | Outcome |
|---|---|
| A copy in `crates/ffi` | The bound on a notary's guesses would rest on two implementations |
| A wrapper that a host may use | It can be forgotten, as above |
| `Guarded<P>`, which `Job::run` demands by its type | Chosen. `gate.ts` is deleted |

The npm package wraps every client, even outside a flow, since a second type of client would compile all of the client twice. A wrapper can't pass on `Platform::spawn`, whose argument names the stream's type, so it is given a function for that.

The old gate queued writes, and the new one makes them wait. So a count that takes over 15 s to store can now time out a write to the bank. Relays are still checked from TypeScript, by the same Rust function, since only that platform dials them.

## The interface

| Question | Chosen | Against |
|---|---|---|
| Types or JSON | JSON, as in every other host | UniFFI has no tuples, `usize` or free JSON, so about 25 types would need twins |
| `run(host)` or `nextAction()` | `run`, whose future is dropped on any cancel | With `nextAction`, a cancel while the host is suspended elsewhere stops nothing |
| A relay or none | None. The consent screen says so | A relay learns the bank, fails on logins that are tied to an address, and has only a TypeScript client |
| Counts' hashes | Kept in the library | An app that stored the action whole would put a hash of a password on disk |

Actions reach the coroutine by way of the flow's thread. A direct wake would happen under the flow's lock, and Android's `Main.immediate` runs a woken coroutine at once, which could then take that lock. The tests use such a dispatcher. With `Unconfined`, the host runs inside JNA's callback on our thread, and JNA prints "could not detach thread".

## Wrong guesses

- I took any TLS application data to the bank for the login's request, and the test of cancelling failed. The client also rehearses with no login. The test's template now has a long header, which tells the two apart.
- `Vec::push_mut` was only the first error under Rust 1.93. There were also eight uses of `array_windows`, and 21 `if let` guards.

## Building for phones

Both static libraries together take 8.3 core-minutes from nothing, at opt-level 0 on a busy machine, by `time .ci/systems phones`. With dependencies at opt-level 2, Android alone had taken 10.5 when it stopped at an error.

Neither Debian 12 nor conda-forge has a Swift compiler. tree-sitter's grammar 0.7.4 reports errors throughout UniFFI's boilerplate, at `#if` around an attribute and at `nonisolated(unsafe)`, so it is no check. CI generates the Swift and compiles its C header, which at once caught a parameter named `signed`, a keyword of C.
