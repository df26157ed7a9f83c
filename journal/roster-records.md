# How a receipt names its roster

A change of seats gives the log new keys and a new quorum, and a lender with the first day's `trust.json` must learn both from the proof.

| Option | Outcome |
|---|---|
| The receipt names a roster's number, and certificates are signed under it | The first design. A certificate couldn't be checked alone, and a TLS handshake has nothing else |
| The receipt carries the root's record of the change | More bytes and one more signature in each proof, for nothing that certificates can't say |
| Each replica's certificate names its roster and that roster's size | Chosen. 9 more bytes for each signer, and none in the founding roster |

A number alone isn't enough. A change may be signed and dropped, and a folder from a backup may sign that number again. So a roster also has a random nonce, and a quorum must agree on both.

The change was first written as a kind of epoch, begun by pledges of both rosters. That was dropped: the tree doesn't fork, so nothing that epochs guard changes, and a checkpoint signed by the new roster already shows that it has begun. It is now a log entry that names its epoch.

Dates for single retired keys refuse a receipt only if all its signers had left. One date for each new roster refuses every earlier roster, including keys that the operator's folder has forgotten.

What failed: dropping the receipt's roster field broke a stored sample of an unreleased layout, which only the command's tests read. And the new entry's index term took a number that was in use, which the log's simulation caught as a fork.
