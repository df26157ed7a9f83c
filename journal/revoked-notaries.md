# How a borrower learns that a notary is revoked

**The problem.** A notary's certificate never expires, and a borrower's dial checked only the root's signature. A thief with a revoked key, at a listed address, got tickets and sessions. The log gives it no receipt, so it could make no proof, but it could spend the guesses that a dishonest notary has.

| Option | Why, or why not |
|---|---|
| The borrower asks the log | A round trip before every proof, and a browser can't reach replicas |
| Honest notaries tell, in their greetings | No help if the thief is dialled first |
| A claim in the ticket | It is fresh, but has 4 KiB, and marketplaces sign tickets with their own code |
| **`client.toml`, the extension's built-in trust file and the ask list the revoked keys** | Each borrower gets one of these already, from whoever chooses its notaries. So bare keys will do, with no signatures to check |
| The notary shows a recent statement by the log that it stands | The only one that doesn't depend on fresh files. It changes the log's protocol and the greeting. Not built |

**What stays.** A borrower knows only the revocations that came before its file. An old `client.toml`, or an old extension with an ask that was signed without `trust`, still accepts the thief.
