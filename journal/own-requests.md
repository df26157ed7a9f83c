# Requests that aren't quite the page's

## A POST with its own body

Income needs 90 days, and the bank's page posts 30. The first idea was any body to an address that the page has posted to. At a `/graphql` or `/rpc` address that is any operation, and any POST before the login would pass for the login. So a template names its `own_keys`, and all else must equal the page's own request. The borrower sees each body and ticks a box. The same key lets a POST be paged. An author can still list the key that chooses the operation, which only the signature and the tick guard against.

## A host for each employer

A hole in the host would let the borrower name a tenant of their own, and no session could be prepared before the login. So the part is a lender's input. The hash covers its value, and the verifier needed no change.

A browser holds a domain's cookie for every tenant, so a saved cookie doesn't show that a login belongs at the host that the lender chose. The borrower must have been there, and the screens name the whole host.

## Cookies

Some servers also split cookies at a space or a comma, and a quote can swallow the next one. So those need the author's `alphabet`, while bytes beyond ASCII are allowed by default. An optional cookie that doesn't fit is still left out, since refusing would lose borrowers over a tracker's cookie. It is named then, and again if the bank refuses.

## A PIN's limit

`shown` and "a response repeats it" were both the template's word, and each raised a PIN's limit from one lost session to three. Both exceptions are deleted. A short customer's number is read from a response again, at the price of one lookup. A response can echo a PIN too, so that counts only if no request that gives values has a short secret. A short shown value, such as a year, now costs its request the failover.
