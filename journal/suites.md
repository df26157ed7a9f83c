# AES-256, X25519, and choosing a mode

## Was a suite one new variant?

X25519 nearly was: a curve behind one trait, and a prime in one circuit. Neither `curve25519-dalek` nor TLS gives a point's
v, so each party recovers it from the compressed Edwards form with a square root, in a field made by the macros that also
make P-256's.

AES-256-GCM-SHA384 was not. Its key block has 72 bytes and a digest 48, so the server's key runs into the second block,
beside the IVs.

| Option | Garbled compressions | |
|---|--:|---|
| Make the second block public, as with SHA-256 | 6 | Gives both parties half of the server's key. 128 bits would remain, but a bank that demands AES-256 wouldn't get it |
| **Hide two inner hashes** | 7 | Needs one more guard |

The guard is A(2) ≠ A(1). Otherwise both blocks are the same, and the "IVs" that the circuit opens are eight bytes of the
client's key. Either party can bring that about, and the search of substitutions finds it when the guard is off.

A word of SHA-384 is two of the engine's 32-bit words, with the carry passed between them. That spends 64 ANDs on a sum
that needs 63, and left the garbler, the checks and the vector kernels untouched.

## Choosing

Tables are garbled before the server speaks, and a wrong guess wastes up to 6.5 MB.

| Option | Usual server | Hardened server |
|---|---|---|
| Set up for the cheapest mode, and start again when refused | No change | A whole wasted set-up |
| One wide hello first | Two more round trips; and it tells only what the server prefers, usually TLS 1.3 | |
| Survey beside the dial to the notary, and wait for it | Slower by however much farther the server is than the notary | No waste |
| **The same, but wait 25 ms at most for the first answer** | At most 25 ms, once for each client | Two more round trips. A set-up is begun and dropped only if the server is more than 25 ms slower to refuse than the notary is to greet |

The session's own hello can't serve as the survey, since its random needs the session's id, which comes with admission. So
the usual server pays for one more signature on a client's first proof.

## The client random

The borrower used to choose it, so one signed key share whose secret ever leaked forged fresh proofs with no server. It is
now a hash of the session's id and a salt. Without the salt, a bank could find its customers' sessions in the public log.
The salt is in the statement and not beside it: in TLS 1.2 the notary then works the random out itself, and a proof needs no
new field. The notary saw the random before, so it learns nothing new there; in TLS 1.3 it is one more value by which a
notary on the link could match a connection, as the server's key share already is.

## What the modes cost

`bench --only …` for a 2 KB request and a 32 KB page, cold on 20/100 Mbit/s and 40 ms, on a busy machine. Each cell has the
figure when the modes were first built, and then with silent OT and the shorter session.

| | Up, MB | Down, MB | Wait, s | Notary, ms |
|---|--:|--:|--:|--:|
| TLS 1.2, AES-128 | 1.55, 0.26 | 6.5, 6.3 | 1.62, 1.23 | 57, 71 |
| TLS 1.3 | 2.60, 0.41 | 16.2, 15.3 | 2.91, 2.05 | 107, 115 |
| TLS 1.2, AES-256 | 2.98, 0.45 | 15.4, 14.9 | 2.93, 1.88 | 113, 132 |

With and without the survey, run alternately, the usual server's median was 1.26 and 1.27 s against 1.22 and 1.27: no
difference that this machine could show. AES-256's profile on the notary is flat, with nothing above 8%. Most of either mode's
download is garbled tables, so less of it needs fewer compressions; [tls13.md](tls13.md) has the ones that we declined to drop.

TLS 1.3 is tried before AES-256 because it takes the notary less time and grows more slowly with the request. At 2 KB,
AES-256 has the shorter cold wait, since its hello needn't wait for the key share.

## P-384

A server of TLS 1.2 whose certificate is on P-384 may use that certificate only if the hello lists the curve, and it may then choose the curve for the key exchange too. Stock Node does. We used to ask again without P-384, which such a server refuses, and then tried TLS 1.3 at 15 MB.

The conversion was already written over a curve, but with 32 bytes fixed in its types. Taking lengths from the field made P-384 one more line of a macro, and one more prime in the circuit that adds the shares. Its secret of 48 bytes still fits one block of either hash, so no other circuit changed. The reference case downloads 6.47 MB in place of 6.31, and the survey lost its third round.

A server that renegotiates after the request can't be seen without sending one. `probe` could send a request with no login, but servers renegotiate for certain paths, and often only behind the login, so a pass would prove nothing. It says what it can't see, and `template try` finds out.
