# How a borrower learns that a notary is revoked

**The problem.** A notary's certificate never expires, and a borrower's dial checked only the root's signature. A thief with a revoked key, at a listed address, got tickets and sessions. The log gives it no receipt, so it could make no proof, but it could spend the guesses that a dishonest notary has.

| Option | Why, or why not |
|---|---|
| The borrower asks the log | A round trip before every proof, and a browser can't reach replicas |
| Honest notaries tell, in their greetings | No help if the thief is dialled first |
| A claim in the ticket | It is fresh, but has 4 KiB, and marketplaces sign tickets with their own code |
| **`client.toml`, the extension's built-in trust file and the ask list the revoked keys** | Each borrower gets one of these already, from whoever chooses its notaries. So bare keys will do, with no signatures to check |
| **The notary shows a recent statement by the log that it stands** | The only one that doesn't depend on fresh files. [Built](bugs/old-files-accepted-a-revoked-notary.md), beside the lists, which act at once |

**Which statement.**

| Option | Why, or why not |
|---|---|
| A new request, which replicas sign | Replicas of 0.6.0 can't, and a borrower can't tell an honest notary behind them from a thief who says so |
| The receipt of the notary's signing key | It has no date that the log checks, so a thief could register keys for any future day |
| The notary's last attestation | An idle or new notary has none |
| **The receipt of a commitment for no session** | Every release of the log checks its date and its caller, and a receipt already holds across seats and epochs. It costs 4 entries a day for each notary: 800 for 200, beside 80,000 for 40,000 proofs |

We first put it inside the greeting. A borrower of 0.6.0 would then have called the greeting malformed, and not named the version, so it is a message of its own.

**What stays.** The thief has 31 hours, since a borrower's clock may be a day off.
