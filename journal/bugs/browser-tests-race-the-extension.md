# Browser tests that could lose a race with the extension

**Found by** a model that read each test for what it doesn't wait for. It then forced each race by delaying the browser's calls in the built
extension, or by pausing one notary for 0.9 s. Random pauses of up to 0.6 s alone failed no test. Each cause is the test's, and the product didn't change.

| Test | What it took for granted | Now | Seen to fail |
|---|---|---|---|
| "a second ask ends the first" | That the second ask's tab was open when the test ended. The next test took that tab for its own | Waits for the tab. A reset also closes tabs that open meanwhile | Yes |
| "the login lapses", "the borrower is too quick" | That the bank's form was the new one. The extension loads it again, which wipes the typed name | Waits for the new document | The first |
| "three presses and a login", "a double click" | That the extension's tab had closed once the page had its decision | Waits for it to close | The first |
| "the permission is explained first" | That the tab and the access were gone once the page had its answer | Waits for the access to end, and then asks again | Yes |
| "a value from the bank's response" | That the browser had a cookie once the bank had the request | Waits for the page | No |
| Two tests that keep an early handshake open | That the bank's hello came within a second of the notaries falling silent. Later, the session ends before it is counted | The notaries hear nothing, and keep sending heartbeats | The first, once by chance, and with the hello 1.5 s late |
| Each press on a review | That no failover replaces the preview, which voids the press | Waits for the finished proof. A tester showed that nothing then checked that an early press counts, so a new test in `ready.test.ts` does | No |
| Tests that count sessions, attempts or steps | That neither of two notaries lags by three heartbeats | One notary, and the same counts | Three of the package's, and all in `modes.test.ts` |
| Tests with a second bank | That a port stayed free after it was released | The bank picks its port | No |
| Each press | That the extension doesn't disable the button as the mouse comes, as it does when its tab is shown | Such a click has missed, and is aimed again | Yes, in `browser.test.ts` |
| Each press that closes its tab | That Firefox's driver reports the tab as closed. It never does for an extension's | Asks the tab | No |
| Each launch and navigation | That it takes under 30 s, the driver's default | The same limit as every other wait | No |

**Wrong guesses.** Our first reset waited until the driver listed one tab, which in Firefox is never. For the early handshake we first suspected a cookie
that outlived the reset, but 280 tries left none. The chance failure kept no record of its cause, so the late hello is only the one way that we found.

**What is left.** A lone notary that is silent for over a second still costs a session, and would fail a test that counts them.

**Cost.** The tests that now have one notary no longer meet a spare by chance. `sick.test.ts` forces that.
