# What a certificate revocation list vouches for

**The problem.** A model that reviewed the verifier got `valid` for a revoked certificate in two ways. Authorities drop a certificate from their lists once it has expired, and a proof is judged as of its session, so any later list vouched for it. And a large authority splits its list into parts. `rustls-webpki` compares a part's address with those in the certificate, but takes any part for a certificate that names none.

| Option | Why, or why not |
|---|---|
| Keep asking the library whether a list covers the server's certificate | It doesn't read a list's date of issue or `expiredCertsOnCRL`, and can't be asked about one intermediate |
| Check lists without the library | Signatures, key usage and the refusal of delta and indirect lists would be written twice |
| **The library checks signatures and entries, and `vouches_for` decides what is covered** | It is stricter than the library's rule, so every list that it accepts has had its signature checked. It also replaces a second validation for each list |

**Intermediates.** Requiring a list for each would refuse every lender who followed the guide and gave only the bank's issuer's. So a list is required once the lender gives any list of that intermediate's issuer. An expired one, or one for other certificates, used to pass in silence. A root that the server sends along forms a path of its own, and is exempt.

**The cost.** A lender who checks an old proof with today's list is refused if the bank's certificate has expired since. That list knows nothing of it, and the message says which list is needed.
