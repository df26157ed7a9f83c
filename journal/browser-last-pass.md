# Smaller modules, an earlier start and fewer copies of a document

## The problem

[Three targets were missed](browser-finish.md): the wait from cold in Chromium, the app's module of 2.5 MB, and the extension's 350 MiB for a document and for 2,000 transactions. The npm package's module had also grown from 3.9 to 4.6 MB.

**No time here is a result.** The machine had a load of 200 to 350, where a cold proof took 4.7 to 5.5 s in place of about 3. Times are from single traces of Chromium 156, and say only where the wait goes. Sizes and memory depend little on the load.

## The modules

| Bytes of gzip | Before | Now | Target |
|---|--:|--:|---|
| The app's, with Zopfli | 2,752,432 | 2,491,427 | 2.5 MB: met by 9 KB with Rust 1.96, and [missed by 5 with 1.95](bugs/module-outgrew-its-target.md) |
| The npm package's, with zlib | 4,659,695 | 4,489,617 | |

| Change | KB less in the app's |
|---|--:|
| The standard library is built with the module. A panic traps at once, without its message and its file's name, and sorts take their small form | 221 |
| More passes of `wasm-opt`, which inline nothing | 20 |
| Functions are ordered by all their runs of six bytes, and not a quarter of those of eight | 13 |
| The last call of `wasm-opt` no longer spills values from the stack to locals | 5 |
| Five rounds of Zopfli for one | 4 |
| The search for secrets names the one automaton that it uses, so the others aren't linked | About 5, by what remains |

Other work added 7 KB meanwhile. The first needs unstable options, as threads do, and `BLINDNOTARY_STABLE=1` still builds without any. No module ever printed a panic. The small sorts are slower, so only the module for apps and Firefox has them. Sorting was 1% of a cold proof's trace, and we didn't time it again. Each module now compiles the standard library, and its first build takes that much longer.

We had guessed that decoders and ML-KEM had made the package grow. We didn't build 0.5.0's module again, but they explain little of it: brotli has about 70 KB with its dictionary, zstd 12 and ML-KEM 2. By the functions' names, its largest parts are `claims` 266 KB, `shape` 239, the frozen `page` 232, `zk` 221, `client` 179, sorts 162 and the frozen `markup` and `old` 208. So it carries today's readers beside all the earlier ones, which stored proofs need, and most are optimised for speed.

| Tried or considered | Result |
|---|---|
| Replacing the panics' bodies after linking, which needs no unstable option | About 50 KB. Their texts and places stay in the data |
| `wasm-opt -Oz`, and `--merge-similar-functions` | 5 KB less for six times the time, and 9 KB more |
| The browser's decoders for East Asian charsets, whose tables take over 100 KB | Not built. A prover must also encode exactly as the verifier does, and browsers can't |

## From cold

| Of about 4,900 ms | The package | The extension | What we did |
|---|--:|--:|---|
| Loading the module | 400 | Before the consent | It is 4% shorter |
| Dials that are dropped when the login comes, and made again | 200 | 480 | The new dial takes over a WebSocket that has yet to open. That spares the package up to two round trips. The extension's had opened |
| Building the template's readers | 120 | 150 | The extension's pool builds them during the consent, and each attempt shares them |
| Measuring the first plan of a mode | 70 | 75 | The pool does that too |
| Compiling functions at their first call | 380 | 500 | Nothing. Chromium's hints for that are still behind a flag |
| From the hello to the request: 11 MB, with the thread at work two thirds of the time | 2,400 | 2,500 | Nothing |
| The review and the lender's proof | 1,100 | 950 | Nothing |

So we expect about 5% in the extension and 3% in the package, which leaves **the package's 0.75 missed,** and the extension's two targets in doubt.

Since then the flow prepares at the consent. In one of two cold runs after that, the extension seems to have used its prepared session, which downloads about 12.8 MB for 11.4.

**Dialling while the module loads is still not built.** The module's first dial is dropped about 200 ms later, once the template's readers are built and the login is checked, and a socket that had opened by then would be lost with it. The real cure is to hand a search for a notary from the wait for a login to the fetch. That changes the client's state machine, which was too much just before a release.

## Memory

We sampled the tab's process every 10 ms beside the module's own size. For a page, 126 MiB are Chromium's shared code, 85 the module's memory, about 60 the browser's allocator, and 13 compiled code.

| MiB | Before | Now | Target |
|---|--:|--:|---|
| A document of 3 MB | 376 to 391 | 354 to 360 | 350: **missed** |
| 2,000 transactions | 433 to 438 | Not changed | 350: **missed** |

| The document's copies | What we did |
|---|---|
| Each showing of the review made five in JavaScript, which took 22 to 25 MiB | A file crosses once for each screen, outside its JSON, and the extension's worker sends a screen's blocks once. The first showing takes 13, and later ones none |
| The review's digest wrote the file out as JSON, and each report decoded it twice as text only to drop that | The digest has the file's hash, and a report skips its body. The module's memory ends at 105 MiB, not 110. The wait from the login was 2.2 to 2.5 s, against 3.0 to 3.6, at the same load |

The last 10 MiB could come from sending a file only when the borrower asks to read it, which changes what a flow says to its hosts. Wiping the pool's stacks also makes up to 8 MiB resident, just at the peak.

The transactions' peak comes before the login. The module has grown to 187 MiB by then, against 85 with one prepared session, so the other prepared sessions own it. Preparing fewer would move their download to after the login.
