# The spare key stranded waiting proofs

**Found by** a model that tested the clients. Once the example's template was signed with the spare key and amended, every
earlier application's proof got status 500.

**Cause.** An application keeps the template with its old signature, and `verify` refuses an amendment by another key.

**Fix.** The example takes the present file of a template with the same hash, and only the amendments by its signer. The
old key may have been stolen, so its amendments no longer count.

**Test.** "an amendment decides a waiting proof after the spare key has signed its template" in
`web/test/applications.test.ts`.
