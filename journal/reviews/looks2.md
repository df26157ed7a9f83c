# Review: looks, second design

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I checked the design in which a second engine computes a look's keystream and the borrower checks it (an earlier form of 23225cc), as a cheating borrower, a cheating notary and an attacker on the path. It follows [the first review](looks.md).

**It weakens guarantees of [the threat model](../../docs/security.md), and should not land.** A notary can read 42 chosen bits of the key or the page, and a relay can ask questions about the page. The first has a small mend. For the second I see none.

## Findings

### 1. The linear test hands a cheating notary 42 chosen bits (high)

`check_notary` sends vP in the clear. [engine.md](../../docs/spec/engine.md#the-sealed-request) allows that because vP depends on P's shares only if N cheated, "and then the session ends with no request sent". In a look the request has gone, and the page is already encrypted under that key.

N computes honestly, and adds 2ʲ to its offer for each of 42 wires. Then vP + vN is P's shares of those wires. This is no guess: it works every time, and N can feign a crash in place of opening.

I changed the notary's side so and ran whole sessions. Aimed at the key, it printed the true first 42 bits of the server's write key in 3 of 3. Aimed at the output, it printed 42 true bits of the record's keystream in 3 of 3. The request had been sent in each.

- Keystream gives a notary that watches the link five bytes of the page, or ten digits, within the windows.
- Key bits leave a search of 2⁸⁶ for AES-128, which the fingerprint lets N test offline.

That breaks "can't read the page", and the bound that k bits cost the session with probability 1 − 2⁻ᵏ understates it: here a lost session buys 42 bits for certain, where a guess buys one.

**Mend.** Don't send vP. Send E and a hash of C, vP, E and r·(C − vP·H), which N compares with its own from vN and s·E. By equality.md's own argument N can compute that for one value only, so it learns only whether its guess was right. I haven't built this.

### 2. Anyone on the path can ask about the page (high)

The keystream is now checked, but the ciphertext is not: `Framing` parses records whose tags nobody has verified. Flipping the ciphertext by e does what flipping the keystream did in the first design, and needs no cheating notary. The attacker rewrites known bytes into `Content-Length:` before a secret number, holds the connection open, and sees whether the borrower hangs up at once or waits.

On `Framing::judge`, with the true keystream and a record edited from the layout alone, the verdict was *whole* exactly when the balance was at most 4,981, for all 1,286 balances that I tried. I didn't run this through a relay. By reading, the attacker can also force a look on a server that closes, by withholding the close; feed more bytes to ask up to 12 times; and shorten a record so that any part of the page becomes the tail.

The session then fails on a tag, and counts against the login. But today a relay, or anyone on the network, can't "read or change anything", and every browser borrower uses a relay. Today no plaintext of a response is parsed before its tags pass.

**Mend.** Verify jointly the tag of every record that a look reads, and give P only the verdict. That needs shared powers of H for records of up to 16 KB, and is a new design. Fewer judgements only lower the leak to a bit for each lost session. Otherwise keep the wait of 10 s.

### 3. An honest notary learns more (medium)

Today timing only "hints at the page's length". A look gives the length to **128** bytes, not 256, since the tail takes one window or two; the unit test allows that factor. It also shows that the request can't be repeated, which nearly gives the method; where short records end; and the nonces, whose style narrows the server down. The argument lists most of this, but the threat model is unchanged. Only asking for a fixed shape of windows, with private counters, would hide it.

### 4. A cheating borrower holds the key early, and gains no proof (low)

- **Faults.** N opens the blocks before it has checked P, so faults in the last rounds give P the true key, and so H and every mask, before it commits. They violate a constraint of that look, whose challenge is secret until the release. N signs only if every engine passes, and a commitment's receipt is no attestation. So "the *attested* key" holds. "Never holds the keys before committing" holds only in that sense, as it already does for the client's key and for a decoy.
- **A false share** violates nothing and is never caught. P gets 1,920 blocks under up to 6 related keys, and an attestation. I know of no attack, but the threat model assumes only that AES is a random permutation, and would have to add related keys, for AES-256 too.
- No window has counter 0 or 1, whatever its nonce.

### 5. Noise can be spliced with the page (low)

The argument says that after a false share P's behaviour is independent of the page. That holds only if every look is false. With one true look and a later false one, P parses true windows beside noise, and the verdict can show whether framing falls in the noisy ones. It is coarse, and the release exposes it. Guesses over several looks don't add up beyond the usual bound, since any wrong one ends the session.

### 6. Cost (low)

By the code's estimates, six full looks cost 0.37 s and 33 MB of traffic, or 0.52 s and 48 MB with AES-256, and are charged. For 261 bytes a borrower reserves 27 or 36 MB, in place of 128 KB, for up to 240 s. `Admission::extend` tests that against the whole capacity, not against the tenant's share or the reserve. Found by reading.

## What held

- **No cut page.** A wrong verdict, honest or provoked, gives a commitment that the borrower's reader and the lender's find incomplete, or a bad tag. It loses a request that can't be repeated, and makes no false proof.
- The first review's false keystream is closed: P reads nothing before N has passed.
- Each look has fresh offsets, masks and challenges, and is released only with the receipt.

## Not checked

The engine's own soundness, the lender's checks, and any cost by measurement. I read the branch's tests and didn't run them.
