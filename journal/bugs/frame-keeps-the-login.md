# The phone package left a login that a frame had stored

**Found by** a model that tested the phone package.

**How it showed.** The bank's sign-in page lay in a frame from another host, and kept its token in `localStorage`. The next check went straight to the review of the last user's account.

**Cause.** Only the top frame's origins were wiped.

**What we wanted** was a throwaway store, or to clear the whole one. On iOS, the `clearCache(true)` that we call already does the latter, by react-native-webview's source. Our stand-in did nothing there, which is why WebKit showed the bug too. It now clears what that source does. On Android, neither library can clear web storage. A profile for each check would be a throwaway store, but the cookie manager can't read its cookies, and nothing deletes it.

**Fix, for Android.** The script in the bank's page reports the origin of each frame that it loads, that sends it a message, or that sent the window to it. Those are wiped too, and so are each origin's private files. A new window now opens in the same WebView, where the filter on navigations applies; no test can show that here.

**That wasn't enough.** A frame within another origin's frame is unseen. A model that tested the fix showed that so is one that reaches the sign-in host by a redirect, a script or a form, and answers with a redirect, as in OpenID Connect. Chromium's storage buckets stayed too.

**Second fix.** The package has a small Android module of its own, which calls `WebStorage.deleteAllData()`. By Chromium's source, that deletes every origin's local storage, databases and files. No bank's page opens in an app without the module. The list of origins remains for service workers, their caches, and buckets.

**Not shown.** We have no Android toolchain, so the module has never been compiled. Its stand-in has Chromium delete the same three kinds for all origins.

**Still open.** An unseen frame's service worker and its caches stay. AndroidX has a call for those in recent WebViews, which we didn't add unrun.

**Tests.** `web/phone/test/story.ts`: "a login that the bank's frame has stored is wiped too" and the three after it, of which two had been expected to fail. Also `known_issue_android_keeps_the_cache_storage_of_a_frame_that_sent_no_message`.

**Cost.** The marketplace's own local storage goes at each check, as it already did on iOS. There is one more empty page to load for each origin, before the proof is delivered.
