# A shared proof was deleted before the back end had it

**Found by** a model that read the example and the phone package. Each case was then reproduced by its test.

| How it was lost | Cause | Fix |
|---|---|---|
| A proxy answered the upload with 404, 408 or 429 | Any status under 500 emptied the outbox | Only the back end's own header does |
| The page died during its upload, in an app | The app deleted its copy once the page had heard of it | `requestProof` takes `deliver`, and the app waits for that |
| The app was killed in the midst of a wipe | The marketplace's cookie was only in memory, so the next ask had another reference | It is stored until it has been put back |
| iOS started after a kill | Cookies were read before a WebView was mounted, which gives none | An empty page is mounted first |
| Over 2 MB of proofs waited on Android | It can write such a value, but not read it. That also stopped every later check and wipe | Long values are stored in pieces. The wipe comes first, and proofs that can't be read are passed over |

**Tests.** "no proxy's answer makes the page drop a proof" in `web/test/applications.test.ts`, and the last four in `web/phone/test/story.ts`. The last two rows rest on the libraries' documents, which the stand-ins now follow. Nothing ran on a phone.

**Cost.** The marketplace's cookies lie in AsyncStorage for the length of a wipe. A page that gives no `deliver` is served as before, since the app can't know what it does with the proof.
