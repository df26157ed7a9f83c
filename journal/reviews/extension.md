# Review of the borrower's extension

Model-reviewed, by a reader who had not written it: `web/extension/borrower`, its manifest, and the code that takes a hole's value. The question was whether a live login can be turned against its owner by the marketplace's page, by a thief of the ticket key, by another site in the bank's tab, or by a signed template. Suspicions were tried with pages on loopback, in headless Chromium and Firefox. The tests are in `web/test/hostile.test.ts`.

## Found

Each had a test that failed before its fix, except where it says otherwise. For the second and third, the old code was seen to begin its sessions; the other site has no valid certificate in the test, so the leak itself was not watched.

| Fault | Needs | Fix |
|---|---|---|
| **An ask could name the bank as its notary.** Firefox sent the WebSocket's GET to any path there, with `SameSite=Strict` cookies. It does so only for a site that the extension may read; Chromium sent the request without that cookie | The ticket key, and consent | The worker dials no site that it may read. The check is at the socket, not on the ask, since notaries name other notaries. A relay that can't be dialled now gives way to the next, where the bank was blamed |
| **A value from a response could go to another site.** Only holes in requests were counted when asking whether a value crosses hosts. A field that `equals` a hole isn't on the consent screen either | A signed template | Such a field counts as a use |
| **A POST could gain cookies.** Every site in a template counts as the bank. One could post to another, the browser would withhold the cookies, and the extension would repeat it with them | A signed template | Unless `Sec-Fetch-Site` says that it came from the same site, the page's request must have had each cookie's name. It must also have been answered |
| **A POST could lose part of its query.** The page's `?do=send&dry_run=1` vouched for `?do=send` | A signed template | The queries must be equal. A counter now needs a hole |
| **A header's hole could be `shown`.** The extension offered the template, and the prover's search for credentials skips a shown header other than Cookie and Authorization | A signed template | Refused before consent |
| **Another site could choose a hole's value**, by navigating the bank's tab: any top-level GET there was believed | A page in that tab | Its initiator must be the bank, the extension or nobody. Such an arrival still prompts a look at the cookies, for logins at another site, but gives no value from its address |
| After three lost sessions, a User-Agent hole locked out fresh logins for a day | Bad luck | Public headers aren't part of a login |
| A page's 41st request pushed out the GET that the template needed, and the wait never ended | A busy page | Requests that the template doesn't name go first |
| In Firefox, a template with a request outside its login's site failed with "Something went wrong" | Such a bank | The cookies' partition key says that it is cross-site |
| The ordinary request that tells a lapsed login from a tied one skipped the rules. Found by reading, and has no test | A login that changes mid-proof | It obeys them |

Comparing a POST's cookies by value, or within a site, was rejected: banks rotate cookies and bot filters add them in the very response.

## Checked, and sound

- A document sandboxed by its header, at the marketplace's own address, can't ask in either browser. This was a wrong guess.
- So was the next: a foreign form's POST doesn't become the bank's by passing through the bank's service worker.
- By the existing tests: a frame or another port can't ask; the ticket key signs no template; nothing is dialled before consent; a token stays in its host and header.
- By reading: the manifest has no web-accessible resource and no external messages; the ask reaches only the tab with the random key; the extension's own requests aren't taken for the bank's; the proof's port goes to the document that asked.

## Left as it is

- A signed template can make any GET at its bank, and can omit a header that the page's POST had. It can show a secret that is in a page but was never in the request. The offline key and the review screen are the defences.
- Content scripts can read and write `storage.local`, so an exploit of the marketplace's renderer could clear the count of lost sessions.
- An ask can have the extension dial any other host, without the cookies that a site keeps to itself.
- A borrower who navigates the extension's tab away leaves its access in place until any tab closes. Chromium grants a site again without a prompt, so the consent screen is the only gate the second time.

## Not checked

Firefox's containers and first-party isolation; navigations from an opaque origin in Firefox, which may name no initiator; prerendering and the back-forward cache; the browsers' real permission prompts; what the page can infer from focus and timing; the author's extension; any phone.
