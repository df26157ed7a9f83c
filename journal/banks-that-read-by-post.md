# Banks that read by POST

## The problem

By a peer's public templates, four of six large American banks serve balances by POST. The extension sends only a POST that the bank's page has just made. So a borrower waited at "go to your accounts" with no word on where that was, and a bank with a one-time token or a request's id answered the copy with 403. [The specification](../docs/spec/posts.md) has the design and its argument. Only the chosen options were built, and the others were judged on paper. No real bank was tried.

## Which value a page may supply

The plan was to renew whatever the template declares to be a CSRF token. But the template is the attacker's.

| Option | Outcome |
|---|---|
| The author's word | `action=list` becomes `action=pay`, from a search page that echoes its query |
| The old and the new value both look random, and have one length | A framework's id of an operation, such as `Next-Action`, passes. So does a payee's UUID |
| The page must not give that value without the login | Such ids are on pages behind the login too |
| An attested request that gives the token, as for a GET | It costs a second session and needs a shape for a whole page, and says no more of what the value means |
| **The bank's own name for the place** | Chosen. It is a list of five words, which we otherwise avoid. But it only allows, and the attacker can't write the name, since the page's request must have it. A bank that calls its token `_token` or `nonce` is refused |

A random id needs no such rule, since nobody chooses it. It replaces only a UUID, or it could knock out a setting.

## Once

A guard against replays also made our own retries harmless, so a renewed POST is never repeated. That rules out later pages and several notaries. Paging was nearly allowed under the borrower's tick, until we wrote down `{"amount": {{page}}}`.

We considered a tick for every renewed POST. A borrower can't judge an address, and would tick at most banks, which would cheapen the tick for changed bodies. The consent only dropped its promise about money. That was a wrong guess, as the next two sections say.

A page that gives every request an id broke the first design on paper: a hole takes the latest value that any request had, so the POST no longer matched. The match now uses the values of the very request that it compares with.

Writing the argument down found an older fault. A hole that stood in the body and in a header took the header's value, and the match compared only that. So `mode={{id}}` passed for the page's `mode=preview`, and was sent with another value. Each place is now compared.

## Asking once the POST has been seen

We had thought that a template must spell a payment to double it. [A model's review](reviews/tables-and-posts.md) showed that it needn't: payee and amount are holes, `visit` opens the form, and the hint asks for a fee.

| Option | Outcome |
|---|---|
| No hole in the path, query or body but the renewed ones | The attacker knows their own payee and fee, and spells them. It also refuses each read that names an account |
| A tick on the first screen | It comes before the payment, and shows only holes |
| **A second screen, with the real address and body** | Chosen. It costs a tick and a press in each attempt at such a bank, and the borrower's time to read, which wasn't measured. The tick asks whether they paid or changed anything, which they can judge even if they can't read the body |

The screen keeps the values that it shows. Reading the login anew after the press would have had fresher cookies, but a later POST could then replace the approved one. A cookie that the bank rotates meanwhile costs an attempt.

Programs without the flow need `--allow renewals`. Reusing `bodies` would have let through every program that already gives it for `own_keys`. The refusal doesn't quote the real body, since errors get logged.

A page that polls under one id gets no rule of its own. The flow asks at the first POST, before a second could show the polling.

## Asking about every POST

At first a POST without `renew` wasn't asked about. We guessed that such a copy carries the bank's own one-time values, so that the bank would refuse it. That was wrong twice over: Django's stock token can be used again, and a `repeatable` template could drop the `X-Request-Id`. A model that tried the extension against a Django bank had a rent of 900 paid twice with no warning, and three times with `"notaries": 2`. Only the safer kind of template had shown a warning.

| Option | Outcome |
|---|---|
| Only a warning in the consent | It comes before the hint that leads to the payment. It is now there as well |
| Ask if the POST has a hole, or drops a header | A payment can have a constant body, such as `{}` to `/rent/pay` |
| Don't ask about a GraphQL query | A query is a read only if the server agrees. It may run the operation that a header or a stored id names, and a query's resolver may act |
| Make every copy keep the page's id | Many banks have no such guard, and `renew` passes it anyway |
| **Ask about every request but a GET** | Chosen. The flow's test went from "has `renew`" to "isn't all GETs". It costs a tick and a press in each attempt at every bank that reads by POST. The time to read wasn't measured |

The tick for `own_keys` stays on the first screen. It allows a request that the page never made, which "I paid nothing" doesn't cover. Only a renewed POST is spent by an attempt, since any other may be sent several times anyway, and "Try again" shows it anew.

Sessions used to be prepared only during the login. They are now also prepared while this screen is up, which matters after "Try again" and after a phone has slept. A handshake that was done ahead still lasts only 15 s, so a slower reader costs a second download, which begins while they read.

**The dropped id.** Tracing libraries add an `X-Request-Id` to every request, so templates may still leave it out. In the flow that gives an attacker nothing that `renew` doesn't, and both now need the tick. In the command, the template's own `repeatable` was enough to drop it, though the template's word should count for nothing. That now needs `--allow repeats`.

## When to open the page

| Option | Outcome |
|---|---|
| When the login's cookie exists | Many banks set it before the login |
| After a posted form | A second factor follows, and leaving its page ends the login |
| When the address answers 200 | A single-page site always does |
| **When it answers 200 after it has refused, or on the borrower's word** | Chosen. The first probe waits for the login page, since two first requests could each set a cookie |

At first the flow asked after each step of the login, up to 20 times. The review noted that an address which acts and then redirects looks refused, and would act each time. It now asks twice, and saves the second for the answer to a submitted login. So after a second factor the borrower must press "I've logged in".

## The browser's headers

The plan made all three holes. With Accept-Language a borrower could choose a locale in which 01/02 or 1.234 means something else, and with Accept another version of an API, while closed JSON stays the same. So only User-Agent is the borrower's own, and the other two are the author's. `template draft` had been sorting the headers by name, because `serde_json::Value` forgets their order.

## Not done

- A bank that keeps its token in a session cookie which the token's page rewrites. Taking that cookie could switch the login.
- Two POSTs that each spend the same token.
- An app opens `visit` in a new WebView, so a login in `sessionStorage` is lost.
- A POST that is refused for its address is reported as `turned_away`, since the device may not send it again to compare.
