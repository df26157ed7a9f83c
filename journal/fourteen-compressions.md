# Fourteen garbled compressions for TLS 1.3

## The problem

Most stock servers get TLS 1.3 from us, and its key schedule was 10 MB of a 15 MB session: twenty garbled compressions
of SHA-256 at half a megabyte each. On a phone that download is the wait. [tls13.md](tls13.md) had counted two savings
and rejected both. Each had a form that we had missed:

- *Two for the handshake's secrets.* The notary must not finish them, but the borrower may, if it gets the outer state and
  the notary the inner one.
- *Four for the server's key.* No fingerprint of it can be logged before the release, but none need be. Committed wires
  fix the key, and the borrower can prove it afterwards.

[The specification](../docs/spec/tls13.md#the-key-schedule) has the result.

## What it gains by itself

`bench --notaries 1 --only tls13` in the `quick` profile, against 0.4.0 on a busy shared machine. Medians of five, or of
two on the slower links. Neither side dials at admission or uses the tower S-box.

| | 0.4.0 | Fourteen |
|---|--:|--:|
| Garbled ANDs | 392,052 | 283,412 |
| 2 KB request: MB down + up | 15.31 + 0.41 | 11.50 + 0.36 |
| Cold on 20/100/40 | 2.04 s | 1.84 s |
| Round trips | 26 | 26 |
| Cold, 6 KB on 8/30/70 | 6.10 s | 5.19 s |
| Cold on 2/10/100 | 14.0 s | 11.1 s |
| Prepared | 1.00 s | 0.95 s |
| Ready, from the login's end | 0.204 s | **0.215 s** |
| The same on 2/10/100 | 0.57 s | **0.63 s** |
| Notary: CPU; peak memory a session | 102 to 130 ms; 32 MiB | 106 to 110 ms; 29 MiB |
| Notary while the server answers (counted) | 80 KB | **about 200 KB** |
| Borrower: CPU; peak memory | 336 ms; 61 MiB | 370 ms; 61 MiB |

The last message up grows from 32 bytes to 22.6 KB, which is what a ready session loses. The benchmark has no slow start,
and on real TCP after a pause that message may take a round trip more. We didn't measure that.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Eighteen: only the handshake's secrets | About 14.1 MB down (counted). No new format, and tickets stay exact | Too little |
| **Fourteen** | Above | Built |
| Nine: the notary gets the master secret, and only the borrower the transcript's hash | On a cost prototype, 7.05 MB less, and 2.09 s became 1.61 | Left out. The parties should split the secrets. A server that ever leaked a Finished would give the notary that login, even years later |
| Replay the notary from a seed that it shows after attesting | On the prototype, 90 ms at 2 KB and 210 at 8 KB. Of 312 sessions with a flipped bit in the bulk, 178 passed the borrower's check, and the replay caught all 178 | Left out. A seed that left too soon would allow forgery, and honest faults would cost more logins |
| Garble an inner hash, to save a round trip | 0.5 MB each, which is 40 ms at 100 Mbit/s (counted) | No gain. Alternating who holds the inner state saves none either, since only the borrower evaluates |

## Where the second digest goes

| Option | Verdict |
|---|---|
| The notary signs it apart from the log | A lost last reply would lose a POST's proof, which today a lookup saves |
| In the nonce of the attestation's signature | No new entry, but the nonce would be fixed before the key is. Two retries across one rotation would give both keys away |
| A second commitment under a derived id | No new format, but a third entry, and one more append in which a crash loses the proof |
| **In the attestation's entry** | Flagged by a bit that no Ed25519 signature has, so stored entries, proofs and recovered entries keep their bytes |

A new notary registers no key while a live replica is of 0.4.0. Refusing only the entry would have spent a POST first.

## A death between the release and the attestation

It costs what it did. The notary already needed the borrower's final proof after the release, and the proof of the server's
key is in the same message. If either dies first, the log has a commitment that proves nothing. If the reply is lost, the
log has both digests. The window is longer by the upload: 9 ms at 20 Mbit/s, and 90 ms at 2. So that it takes nothing from
the log's ten seconds, the notary allows one more.

## Tickets

The borrower used to get a byte of keystream of eight records. That needs the server's key, at 1.9 MB even unchecked
(counted). Lengths and times take its place, and three of our first guesses were wrong:

- *Count the tickets of an ordinary handshake.* A server may send more after the request, so only their lengths count.
- *Know close_notify by its length.* Two bytes of a page and a pause would then lose a POST. A server that keeps its socket
  after close_notify gets the marker instead. If it can't take one, a POST waits 60 s where it waited 2.
- *Remember the lengths once the server has closed.* One that doesn't answer close_notify was asked again in every session.
  They are now shared as they come.

## Smaller things

- The fingerprint's AES is a bitsliced circuit of 34,560 ANDs, 4.3 KB. The S-box constraints would take 0.2 KB, and a second
  kind of proof to argue about.
- The cipher still expands a second key, of zeros: 40 S-boxes, about 5 KB.
- The notary's first proofs all failed. Its commitments to the powers travel as bulk and arrive later, so they can't be in
  the hash of its challenge. No local circuit takes them.
- We switched off ten checks, one at a time, and each made a test fail. The ordering rule follows from the program's order,
  so it has a test but no switch.
