# From the marketplace's page to a proof

Since 0.3.0 there is only the borrower's extension, and the rules on where a credential may go are in the client library. [marketplace-trust.md](marketplace-trust.md) replaces the diagnosis of a login that is tied to an address.

A proof in the first extension took about 20 steps in five places, and only for a GET with cookies. The aim was three presses and a login, on sites with bearer tokens, POSTs and sibling hosts, without making the extension anyone's deputy.

## Two extensions

The first one lets its user prove any page to anyone. In a borrower's hands that is a tool for "press here and send me the file". So a marketplace's build has only the flow, and picking by hand stays in an extension for templates' authors.

## How the page reaches the extension

| Way | Trouble |
|---|---|
| `externally_connectable` | Firefox hasn't got it, and the page must know the extension's id |
| `postMessage` to a content script | Any frame can post, and absence shows only as a timeout |
| **DOM events to a content script** | None met. They stay in one document and are synchronous, so absence is known at once |

The content script decides nothing. A match pattern covers every port of a host, so the background compares the origin that the browser reports. The page's only channel back is a port whose end means "not shared", which also covers a crash or a closed tab. The newest ask ends any older one: refusing it instead would leave a borrower stuck behind a forgotten tab.

"The page learns nothing" reaches past the page, since the marketplace also runs the relay. A prover that stopped at an unmet bound would send no second request, and the relay would see that. So bounds are judged only after the last session.

## Tabs, not a window

Firefox for Android has no windows, and on a desktop a small window gets lost behind the bank's. Tabs are one code path. The extension brings its own tab forward while the borrower may still be typing at the bank, so focus goes to the heading and buttons are dead for half a second.

## When has the borrower logged in?

| Sign | Trouble |
|---|---|
| The template names a page or an element | One more thing for an author to get wrong, and it needs a script in the bank's page |
| Every hole has a value | Many banks set the session cookie before the login. We would spend the prepared sessions on the form, and interrupt the borrower |
| The bank's page makes the template's request | Plain sites never call their own API |
| **That, or else an ordinary fetch that finds the fields** | The bank gets the request more than once, and it adds one direct round trip |

The same fetch tells apart two failures that look alike through the relay. If the bank turns the login away there and also here, it has lapsed. If it works here, the bank has tied it to an address. A bank that has changed its page would keep the borrower waiting for ever, so "I've logged in" forces the attempt and gives the real error.

Starting at the first answer was a mistake. When the page had been given the name but hadn't yet asked for the accounts, the customer's id had to come from our own first response, and the two sessions ran in turn: 2.8 s to the review in 4 of 11 runs, against 1.7 s. The extension now waits up to 0.4 s for the missing values.

## Where a credential may go

Holes are filled by name, so a signed template could take `{{token}}` from one host's Authorization and put it in another's query. Refusing every hole that has two places would also refuse a CSRF value sent as both cookie and header. The rule is instead about evidence: each use must have been seen, with that value, in the bank's own traffic. Only the link may travel unseen, in paths and bodies within one site.

The count of lost sessions is kept for each credential and the largest counts, since a hostile page chooses the template and so which credentials go together. The price is that a long-lived device cookie in a template keeps a borrower out for a day after three losses. Sessions are written down as lost before they start: otherwise a notary stalls after its guess, and the page ends the tab with a new ask.

## A hung relay

A relay that hangs after "ready" looks like a silent bank. A ping in the relay's protocol would tell, but so does a second connection, which needs no new version and reaches no bank. Only that probe's silence counts, since a draining relay refuses new connections while it still serves old ones. The timers count ticks, because WebAssembly's arithmetic blocks the thread for longer than some of them.

Firefox taught two more things. It backs off from an address after each failed WebSocket, so six attempts at a dead relay took over 25 s against 6 s in Chromium; a session is now tried again only when another relay is left. And it opens one WebSocket to an IP address at a time, so a hung relay held up its neighbours for 8 s; a socket that is still connecting after 3 s now makes way.

## Driving Firefox

Playwright 1.66 can't start a stock Firefox 153: it sends `emulation.setMediaFeaturesOverride`, which Firefox doesn't know. Puppeteer can, and reaches an extension's pages with `--remote-allow-system-access`, so all browser tests moved to it.
