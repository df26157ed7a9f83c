# A slow phone's wait, memory and module

The case is `.ci/phones bench`: TLS 1.3, a 4 KB request, 8/30/70, all of Chromium slowed four times, and a 10 s login of which the bank's check is 1.5 s. The targets are 2.5 s from the login's end to the review, 250 MiB, and a module of 2.5 MB with gzip. [The first figures](react-native-host.md#speed) missed all three.

## Results

Release 0.4.0 and this code ran in turn, three times each, on an otherwise idle 32-core EPYC virtual machine. Cells give the median and the range. The commands run in `web`, after `npx tsx`.

| | 0.4.0 | Now | Target |
|---|--:|--:|--:|
| `phone/test/bench.ts`: to the review, s | No app | 2.66 (2.46–3.25) | **2.5, missed** |
| The prover's process, MiB | | 265 (260–266) | **250, missed** |
| `test/after-login.ts`, the package alone with exact lengths: to the review, s | 4.94 (4.68–5.63) | 3.49 (2.44–3.72) | |
| Its process in MiB; MB down | 259; 17.6 | 266; 13.8 | |
| `test/cold.ts --tls tls13`, s | 4.90 (4.86–5.53) | 4.03 (3.79–4.10) | **3.7, missed** |
| With `--slowdown 4`, s | 13.2 (13.2–13.5) | 12.8 (11.1–13.2) | **9.9, missed** |
| `test/bench.ts --login-seconds 4 --only 'of JSON'`: to the proof, s | | 1.22 (1.10–1.26) | 1.5 |
| With `--only 'of HTML' --page 200000` | | 3.87 (3.78–4.86) | 4 |

For 0.4.0, copy `cold.ts`, `after-login.ts`, `peaks.ts` and `other-bank.ts` into its `web/test`, and give the second `--selectors`. In these runs both modules had the profile of the last row but one under [the module](#the-module). The full one has since gone back to its earlier profile, which optimises more for speed. [Later work](browser-compilers.md) brought the prover to 243 MiB.

## Room for the login

A session is prepared before its cookie exists. It had 512 bytes for each value, so a long cookie threw it away: 31 MB and 14 to 18 s on a busy machine.

| Option | Verdict |
|---|---|
| Top the session up | The best on data. But a ready session has made its keystream and checked its notary, so this changes the protocol. Not built |
| Go by the login page's cookies | The long one usually comes with the login. Not built |
| Have drafts write `length` | It refuses an honest borrower whose cookie is longer |
| **Have drafts write `usual_length`** | It refuses nobody. It is rounded up to 256 bytes, so that it doesn't tell a password's length, and the session has a quarter more |
| 4 KB for each unknown value | Four pages would no longer fit one record. Not built |
| **4 KB for one unknown login value a session** | Browsers keep no longer cookie. The case above downloads 14.0 MB |

The last has a price. At about 1.1 MB for each KB of room, a template with a short cookie and no word on it downloads 4 MB more than before.

## The rest of the wait

Slowed four times, the package's handshake takes 3 s, so most of the wait is what the bank's 1.5 s doesn't cover. The release and the borrower's proof to the notary take another 0.7 to 1 s.

We meant to show the review before that proof. But then the moment of its message would [depend on a bound](browser-wait.md#the-review-before-the-proof), so we didn't.

A login page that loaded before any relay had answered got no connection dialled ahead. It now does. That should spare two or three round trips, and wasn't timed by itself.

From cold the slowed browser is bound by its one thread. In a profile, the lender's proof is 27% of the module's time, the first OT trees 20%, and bitsliced AES is the largest kernel. We found no small cure. A second worker for the trees is the next thing to try.

## Memory

Of 273 MiB, 112 were Chromium's own code, 66 WebAssembly's memory, and most of the rest Chromium's allocator. We guessed that DevTools kept the WebSockets' frames, but turning that off changed little. Loading the module was the surprise. These are single peaks of a page that only does that:

| | MiB |
|---|--:|
| An empty page with a worker | 121 |
| One text, fetched as a `data:` URL, as before | 178 |
| `atob`, and compiling as a stream, which we had expected to win | 182 |
| Unpacking into one buffer, and freeing each chunk with `transfer(0)` | 166 |
| That, with the text in pieces of 64 KB | 162 |
| **That, with `Uint8Array.fromBase64`** | 152 |

Sockets now free each chunk once it is read too. On a busy machine, the prover went from 282–286 MiB to 273 with that and the smaller module, and to 261–264 with the new loader. The peak comes during the lender's proof, when V8's optimising compiler takes up to 11 MiB for each of several large functions at once.

## The module

Each row adds to the one above.

| The flow's module | MB with `gzip -9` |
|---|--:|
| Without the verifier and the old formats | 2.89 |
| `page` and `proof` at `opt-level = "s"` | 2.81 |
| `"z"` for all that does no arithmetic, but `page` back at 3 | 2.68 |
| `page` and `zk` at 2 | 2.675 |
| No tables of East Asian charsets. A view's decoder linked them, and so did a reader of amounts behind HTTP's framing | 2.54 |
| **`page`, `proof` and `html5gum` at `"z"`, and `p256` at `"s"`** | 2.48 |

`zk` and `page` at `"s"` spared 0.06 MB, but took the HTML page's proof from 3.9 to 5.2 s. `wasm-opt -Oz` spared 2%, and its `--reorder-functions-by-name` 0.12 MB. We first left it out, as one more tool to install.

Fixes to shapes then took the module to 2,500,914 bytes, and the app's copy, which Node's zlib packs, to 2,520,977. No check noticed. So the build now sorts the functions with npm's `binaryen`, and runs no other pass. That gives 2,377,830 and 2,399,517 bytes, and a test holds the app's copy to the limit. The names must still be there when it runs: on a module without them, the same pass gave 2,567,932. In six alternated proofs each, at a load average of 18 to 45, the wait was 2.52–3.06 s sorted and 2.49–4.71 unsorted, and the prover took 238–246 and 241–246 MiB. So we saw no cost, and under that load all but one proof missed 2.5 s.
