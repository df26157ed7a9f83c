# The extension couldn't prove a POST that has a one-time token

**Found by** the model that wrote the extension.

**How it showed.** The bank's page had spent the token, so the bank turned the repeated POST away.

**Why it stayed.** A token can't be told by its form from any other value that a response supplies, such as a payee or an
action, so allowing one would have let a signed template act in the borrower's name.

**Fix.** [`renew`](../banks-that-read-by-post.md), which goes by the bank's own name for the token's place.

**Test.** `web/test/posts.test.ts`.
