# Which local hashes need a proof

## The problem

A notary cost 78 to 134 ms a proof against a limit of 75, and its profile had no peak to remove. Nearly all of it scales with the committed bits, of which a 2 KB request took 1,030,000. Counting them by use showed that 419,000 did nothing but prove SHA-256 compressions that one party computes alone: 17 of the borrower's and 8 of the notary's, at 16,800 bits each.

## What the proofs were for

We listed what goes wrong without each, and found only three things.

1. The notary finishes any inner hash that it is given. If that is the hidden one, which the garbled circuit finishes, the result is the secret.
2. The keys might belong to another connection than the handshake that the lender sees.
3. The server might have seen another transcript than the lender, such as one that renegotiates.

Any other false hash leaves the session with keys that nobody has, and either party can bring that about anyway, by committing another share of the pre-master secret. The first needs no correctness at all, only that two 256-bit values differ: 384 gates. The second and third need one inner hash each.

## The options

The notary's time is for the session alone, in a warm loop with glibc's allocator, old and new side by side on a busy machine.

| | Borrower's bits | Notary's bits | Up, down | Notary's time |
|---|--:|--:|--:|--:|
| Prove everything (`c317c2a`) | 602,000 | 429,000 | 1.83, 6.60 MB | 54 to 55 ms |
| Drop only the notary's proofs (counted) | 602,000 | 295,000 | 1.83, 6.3 MB | |
| **Prove the differences and two inner hashes** (`e0b123d`) | 388,000 | 295,000 | 1.39, 6.28 MB | 46 to 48 ms |
| Prove the differences and Finished only (counted) | 354,000 | 295,000 | 1.32, 6.28 MB | |

The last row may be sound too. But to exclude a resumed connection we had to count how many free queries the borrower has (four) against how many the attack needs (six, or fewer with guesses at the IVs). An argument that breaks when someone adds an HMAC isn't worth 1 ms. With the key block's hash proved, the keys depend on a random that the server signed and used once.

The bytes that this freed went on shallower trees in the OT extension: see [ot-speed.md](ot-speed.md).

## What we got wrong

**Finished was never checked.** The borrower encrypted it alone, and the notary tagged whatever came. That was safe only because the borrower couldn't compute another Finished. With free queries it might, so both parties now encrypt it. That also saves a flight.

**We claimed that a false hash only gives keys that no server has.** A model that reviewed the change before it landed found a scheme in two steps. The notary gives a false A(1), so the hidden hash is a decoy, and then the true A(1) as A(2), so the borrower announces the key block's true inner hash. The notary now has the server's real keys. It can't read the request, which is under the decoy's. But if it sits on the link and guesses the client's IV (2⁻³²), it can answer in the server's place, and we compared only the IVs after the release. The borrower now checks both fingerprints as well (`c076407`).

A borrower can run the same scheme, and so learn the real keys early. The attested keys are then the decoy's, so it has only what a connection of its own would give it. The promise had to be reworded: it is the *attested* key that stays secret.

## What it costs

- A notary that lies here looks like a server that refuses the handshake, and the request leaves, under keys that nobody has. A false pre-master share always looked like that.
- The transcript is now bound by Finished alone (96 bits), where the extended master secret used to bind it a second time.
- In return, the keys' secrecy no longer needs SHA-256 to resist collisions from a state that the attacker picks.
