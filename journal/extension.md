# The extension and the lender's page

The extension that this describes, which picked fields by hand, was deleted in 0.3.0: `template new` is the one way to draft. The lender's page now has [its fleet built in](marketplace-trust.md).

## Which fields to offer

The borrower must choose before the notarized request, so that the session can be prepared meanwhile. The list has to come from somewhere else.

| Source | Trouble |
|---|---|
| The tab's DOM | Scripts have changed it, so it offers fields that the server never sent. It needs a content script |
| An ordinary fetch, read with `DOMParser` and `JSON.parse` | A second set of rules. `JSON.parse` respells `1.50`, and takes the last of two equal keys where the verifier takes the first |
| Prove first, then choose from the capture | One request fewer, but the whole wait comes before the first screen, and the binding must be typed before it |
| **An ordinary fetch, read by the verifier's own walkers** (`survey`) | The bank gets two requests |

The review is drawn from the finished proof by the code of the lender's page, which we thought was enough against a page that changed between the two requests. It wasn't: a threshold hides the value, and a bank may shuffle its accounts. The ticked fields are now read from the capture too, and the borrower chooses again if they differ.

## Which access to ask for

The obvious request is the page's origin. We gave Chromium 156 three cookies for `https://www.bank.test/`, and asked `cookies.getAll` for them:

| Access | Cookies returned |
|---|---|
| `https://www.bank.test/*` | The host's Secure one |
| `*://www.bank.test/*` | Also the one without Secure |
| That and `*://bank.test/*` | Also the one for `.bank.test` |

Missing cookies raise no error; the bank would just answer with its login form. The test bank has one host and would never have shown it. So the extension asks for the host and each parent up to the registered domain, without wildcards. Partitioned cookies take a second query, with the site's own partition.

Reading the `Cookie` header off the ordinary fetch with `webRequest` would need no parents. But it gives the cookies from before the borrower chose, and banks renew them with every response.

## A window, not a popup

A toolbar popup closes when it loses the focus, which would end a prepared session whenever the borrower looks at the bank's page. A service worker can be stopped at any time. So the session lives in a worker of a window of its own, and closing that window frees the notary, forgets the keys and gives up the access.

## The lender's page is one file

A page opened from disk can't fetch the `.wasm` beside it. The module is compressed into the page (2.3 MB in all), and the worker starts from a blob. That also lets the policy forbid every connection.

At first the page was green for any genuine proof, on the theory that a person reads the name in the verdict. A person reads the colour. It is now green only when a template or named fields were asked for, since a login form at the right address passes every other check.

The first version sorted dropped files by their names, `ca.pem` included. A borrower could have sent a folder with their own authority and a "valid" proof from any bank. An authority, a trust file and a template now each have to be put in their own slot, and one dropped elsewhere takes the verdict away until the officer decides. For a like reason the page doesn't remember `trust.json`: files opened from disk may share one `localStorage`, which an HTML attachment could then write to.
