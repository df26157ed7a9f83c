# Hosting the flow in React Native, with no native code

Most borrowers bank by phone, where no extension runs. The sources of `react-native-webview` 17.2 and `@preeternal/react-native-cookie-manager` 7.0 decided most of the design. The rejected options were ruled out by reading, and not built.

| Need | Rejected | Chosen |
|---|---|---|
| Wipe the login | `incognito` on iOS and `profile` on Android have stores of their own, which the cookie module isn't given. Android can't list cookies | Delete all cookies, and put back the marketplace's |
| Wipe storage | Neither module can on Android | An empty page at each visited origin. The list is on disk, in case the app is killed |
| Try a login without a session | React Native's `fetch` follows redirects | The same empty page, opened when cookies are first read |
| A secret for each load | React Native has no secure random numbers | The prover's WebView makes it |
| The prover's thread | Android's WebViews share one, so the login page would freeze | A worker from a blob, with the module in the page as gzip |
| The origin in the bar | iOS reports an address before its page has come, and a script can cause `onLoad` through the history handler | Only a finished load's |

## Testing

A test renderer would give no picture, and WebDriver has no user scripts. So the example runs on `react-native-web` in one view, and its WebViews are other real views: Chromium's by DevTools, and WebKitGTK's by `gjs`.

Two wrong guesses. Chromium's first failures looked like a slow notary, but it treats a page given as text as public, and kept it from the loopback fleet. In WebKit a lost press looked like a hung wipe. The likely cause is that `react-native-web` enables a button just before its handler learns of that, so the tests press until the screen changes.

## Speed

`.ci/phones bench`: TLS 1.3, a 4 KB request, 8/30/70, all of Chromium slowed four times, and a 10 s login of which the bank's check is 1.5 s. The targets are 2.5 s and 250 MiB. The machine has 32 cores. Release 0.4.0 wasn't measured.

| Template | Login to review | Downloaded | Largest page's process | Load average |
|---|--:|--:|--:|--:|
| Says nothing of the cookie's length | 18.1, 15.7, 13.5 s | 31.3 MB | 273 MiB | 78 to 110 |
| Declares it | 2.37, 2.54 s | 17.6 MB | 280 MiB | 47 to 57 |

Without the length, `Template::group_len` prepares for a usual value. That session and its handshake are thrown away at the login, and another is downloaded while the borrower waits. The cure belongs in drafts, which see the real lengths.

The memory is the peak resident size, with Chromium's shared code. The benchmark doesn't name each process, so the largest bounds the prover's. Nearly empty pages have 109 to 128 MiB.
