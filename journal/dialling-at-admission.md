# Dialling the bank at admission

## The problem

A cold proof of 2 KB on 20/100/40 took 1.26 s in TLS 1.2 and 2.07 s in TLS 1.3. We logged every wait of both parties on the link, and found three gaps before the key exchange:

- A hello of TLS 1.3 carries the joint key share, and the notary's point came only at the end of the set-up.
- The borrower spent 32 ms on the S-boxes' masks before it asked for the key exchange, which needs none of them. Its 110 KB of trees also left late, since the notary's answer waited for a whole frame.
- A bank that needs TLS 1.3 cost a second round of the survey before any notary was asked.

## What each change gains

Each row adds to those above it. TLS 1.3 still garbled twenty compressions. The builds used the `quick` profile and ran alternately. Each cell is the best of three medians of three, at a load average of 12 to 25.

| | TLS 1.2, s | TLS 1.3, s |
|---|--:|--:|
| Before | 1.256 | 2.068 |
| The notary's point comes with the admission | 1.251 | 1.987 |
| The masks behind the key exchange, an earlier flush, and a guess of TLS 1.3 on X25519 | 1.202 | 2.084 |
| **Flights of a twelfth of the traffic,** in place of a fourteenth | 1.192 | 1.991 |
| A tenth instead | 1.206 | 2.018 |

The guess lost time. The test bank has only P-256, so it wasted a set-up. RFC 8446 makes P-256 mandatory and X25519 only recommended, so we now guess P-256. That build also has cheaper arithmetic, and was timed only at a load average of 145: 1.81 s against 2.18 before in TLS 1.3, and 1.26 against 1.34 in TLS 1.2.

We also ran it on the kernel's TCP, with BBR and slow start, between two network namespaces. The kernel had no `netem`, so a process delayed and dropped the packets between two TUN devices. These are medians of 15 at a load average of 240 to 295, so only the differences count. The flights' size wasn't tuned there.

| Loss each way | TLS 1.2, before | After | TLS 1.3, before | After |
|---|--:|--:|--:|--:|
| None | 1.94 | 1.87 | 2.83 | 2.40 |
| 0.5% | 2.23 | 2.11 | 3.25 | 2.78 |

## What is left

TLS 1.2 misses its target of 1.15 s by 0.04. It has 23 dependent round trips, or 0.92 s: three to the admission, two for the set-up, eight for the key schedule, five for AES, two for the check, and three for the page, the commitment and the attestation. The count that `bench` prints is of the notary's link alone, and hasn't changed.

| Not built | Would save | Why not |
|---|---|---|
| Ask for the key exchange before the check of the silent trees | A round trip, but the masks then take 28 ms of it back (estimated) | It sends a function of unchecked bits, which needs a new argument. A failed set-up would also count against the login |
| Hashed seeds for the last stage of AES | Nothing by itself | The keystream's opening takes the same flight |

## s2n's session id

s2n gives every TLS 1.2 session an id, even without a cache. A borrower could try to resume, but a lender has only the transcript, in which such a server looks like one that caches. So it keeps the dearer mode. The caution now says only what is known: that there was an id.
