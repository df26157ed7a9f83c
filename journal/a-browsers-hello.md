# AES-256 in TLS 1.3, and a browser's hello

## The problem

A model that tried the product as a lender found two kinds of bank that it couldn't prove. One allows only AES-256 and caches its sessions, which rules TLS 1.2 out. The other refuses a hello with fewer than three suites.

## AES-256

The schedule was written for SHA-256, with constants for its lengths. It now takes the suite, and no step changed. The circuit that proves the server's key needed AES-256's key schedule, which is one more condition in the same loop.

| | Garbled ANDs | Chained | Download at 2 KB |
|---|--:|--:|--:|
| AES-128, P-256 | 283,412 | 327,130 | 11.4 MB |
| AES-256, P-256 | 732,000 | 845,408 | 26.5 MB |
| AES-128, X25519MLKEM768 | 300,497 | 344,215 | 0.4 MB more, by count |

We had counted one whole compression for ML-KEM's secret, 0.52 MB. The second block is all padding, so its message schedule is free.

| Where the survey asks for it | Verdict |
|---|---|
| Beside the other three suites | One more connection, and one more line in the log, at every bank that needs TLS 1.3 |
| **In a round of its own, once those are refused** | Chosen. Only such a bank pays, with two round trips, and none if its template names the mode |

Stored statements have two hashes of 32 bytes. The exchange in memory has vectors, and a private enum gives the stored layout, with a new variant for 48 bytes. So the statement needed no new version.

## The hello

| Option | Verdict |
|---|---|
| A few more suites in every hello | The server would choose among them, and HAProxy and Node prefer AES-256 |
| A browser's hello for every bank | Most would then take TLS 1.3 and many ML-KEM, at twice the bytes of TLS 1.2 |
| **A key in the template** | Chosen |
| One value for that key, with the survey finding whether to narrow the suites | A template that names its mode would still pay for a refused hello at each cold proof. So there are two values, and the tools write the right one |

The first version committed ML-KEM's secret after both shares of the curve's. That cost a round trip, since the borrower first waited for the notary's share, and the test of a plan's trips showed it. It is now one commitment with the borrower's share.

The order of extensions and the GREASE values come from the system's generator. Deriving them from the hello's random would have kept the crate free of randomness, but anyone could then recognise the hello by computing the same.

**Not tried:** any real bank or commercial filter. The hello lacks HTTP/2, application settings, compressed certificates and an encrypted hello, so it passes rules on suites, groups and GREASE, and fails a list of known fingerprints.

## Telling the author

`probe` sends no login, so at a bank that answers 403 to everyone without one it can't tell a filter from a login check. Trials have the author's login, and so they try the other hello after a first 403. Later ones are expected, since a trial leaves out each cookie in turn.

## The browser's module

The module that hosts a borrower's flow grew from 2,835,829 to 2,858,059 bytes under `gzip -9`, which is 0.8%. That is for ML-KEM, the hello, AES-256 and [two records](two-records.md) together. Circuits are built at their first use, so SHA-384's cost a session that doesn't need them nothing.
