# Requests that aren't quite the page's

## A POST with its own body

Income needs 90 days, and the bank's page posts 30. The first idea was any body to an address that the page has posted to. At a `/graphql` or `/rpc` address that is any operation, and any POST before the login would pass for the login. So a template names its `own_keys`, and all else must equal the page's own request. The borrower sees each body and ticks a box. The same key lets a POST be paged. An author can still list the key that chooses the operation, which only the signature and the tick guard against.

We looked for a rule against that, and found none. Allowing only numbers and dates at an own key fails on `"op": 7`, and refuses `"period": "LAST_90_DAYS"`. Allowing only values that the page has posted refuses the 90 days. So the guide tells authors, and the borrower approves the very body.

## A host for each employer

A hole in the host would let the borrower name a tenant of their own, and no session could be prepared before the login. So the part is a lender's input. The hash covers its value, and the verifier needed no change.

A browser holds a domain's cookie for every tenant, so a saved cookie doesn't show that a login belongs at the host that the lender chose. The borrower must have been there, and the screens name the whole host.

Under `{{x}}.co.uk` the lender would choose the site. Only the flow refused that, so an author could sign it, and the command ran it. Now `vet_template` is the one rule for checking, signing and every prover. It uses the Public Suffix List, which the client and the flow's module already had. A provider that lists itself there says that strangers run its tenants' sites, so it needs a template for each. Two other places were rejected. In the parser, a newer list could keep a stored proof from opening, and every verifier would link it. A demand for a wildcard certificate, which no authority issues for `*.co.uk`, would refuse providers that have one for each tenant.

## Cookies

Some servers also split cookies at a space or a comma, and a quote can swallow the next one. So those need the author's `alphabet`, while bytes beyond ASCII are allowed by default. An optional cookie that doesn't fit is still left out, since refusing would lose borrowers over a tracker's cookie. It is named then, and again if the bank refuses.

## A PIN's limit

`shown` and "a response repeats it" were both the template's word, and each raised a PIN's limit from one lost session to three. Both exceptions are deleted. A short customer's number is read from a response again, at the price of one lookup. A response can echo a PIN too, so that counts only if no request that gives values has a short secret. A short shown value, such as a year, now costs its request the failover.
