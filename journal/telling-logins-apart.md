# Telling logins apart

This was release 0.4.0's design. [Declared secrets](declared-secrets.md) replaced it.

A client counts each login's lost sessions across calls, so it must decide when two requests have one login. Two
requests that share one long value and differ in another are either one login with a fresh CSRF token, or two people
with one application's key. Only names tell which.

| Rule | Why not |
|---|---|
| One hash of all values | Any changed value lifts the bound |
| A count for every value, and the highest applies | An application's key or a tracking cookie refuses every later login |
| Counts that expire | A login that lasts gets three more sessions each day |

So values are ranked by name, in `crates/client/src/fetch/identity.rs`. A value that is surely a login is a key by
itself, and requests with any key in common share a count. If a request joins two counts, they are added. Where names
leave doubt, the count is shared: a refused borrower is told so, and a lifted bound is silent. A caller that knows its
logins passes its own `Budget`, and needs none of this.
