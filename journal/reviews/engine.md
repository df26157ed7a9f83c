# Review: silent OT, the S-boxes' masks, the folded test and the last flights

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I checked four arguments on paper and then against the code at an earlier form of a28e31e, once as a borrower that wants the keys before committing or a forged page, and once as a notary that wants the request, the page or the keys.

I found no attack. Three stated bounds were wrong or out of date, and ten guards could be broken with no test of the engine or the primitives noticing.

| Argument | Verdict |
|---|---|
| [Silent OT](../../docs/spec/silent-ot.md) | Sound once findings 1 and 2 are changed, in the text |
| [The S-boxes' masks](../../docs/spec/aes.md#the-table-s-box) | Sound. Finding 2 touches its hash |
| [The folded test](../../docs/spec/aes.md#the-folded-test) | Sound once findings 2 and 3 are changed, in the text |
| [The last flights](../../docs/spec/engine.md#the-sealed-request) | Sound, but for the paragraph on dialling again (finding 4) |

The session's own tests didn't compile at that commit, so none of its cheaters ran. They must pass, with and without a fold, before any of this is the default.

## Findings

### 1. The bound on grinding the trees' check (low)

The text proved only 2⁻³⁰, and then argued that each try costs 2²⁰ AES calls. It doesn't. With an error e in the last level alone, a tree's sum moves by e·(1 + z(9)) times the weight of the path's node, so a try is one hash and some multiplications.

A direct bound is better. A hole shares its tree's sum with another that has other leaves with chance at most 1023·10·2⁻¹²⁸, and one query serves 16 trees. So Q queries give at most Q·2⁻¹¹⁰, and all must be made during the session, after the base batch. Across trees, u adds about 2⁻⁶⁴: a square root, since the keeper answers after seeing u.

### 2. More tweaks under one key than the threat model says (low)

It says about 2²⁰, and so a search of 2¹⁰⁸. `mask products` has 22 for each S-box and `fold` has 24 for each use: about 2²²·¹ and 2²²·⁴ for 16 KB under AES-256. The same estimate then gives 2¹⁰⁵·⁶. But those pads show at most 16 bits, and the search that I know looks pads up in a table, so it gains at most 2¹⁶ from them. I see no real loss. Say so, or change the key every 2²⁰ tweaks.

### 3. The folded bound (low)

The threat model's 2⁻⁴¹ becomes 2⁻⁴¹ + 2⁻⁵⁶ in a folded session.

### 4. Dialling again (low, not yet built)

"P's share of the key is used once" holds in TLS 1.2. A TLS 1.3 hello carries QN + dP·G, so none may go on a connection that might be abandoned.

### 5. Guards without a test (medium)

The code is right in each case. I made these ten changes together, and the unit tests of `engine` and `mpc` gave the same results as without them.

| Change | What it would give away | Test to add |
|---|---|---|
| The fold's masks are zero after byte 32 | Later round keys and the keystream, to both parties | `a_folds_offsets_hide_the_outputs` |
| `Extension::stocks` stays 0 | The second stock repeats the first's holes and bits | `a_second_stock_has_base_ots_of_its_own` |
| H = G in the equality test | The notary opens, and reads, for any vP | A known answer for H |
| The keeper's response is V, unhashed | Δ, for one false x | A known answer |
| `shift_pad` takes the strings' bits | Sums of the notary's monomials | The pads' bits are disjoint |
| `place` uses one byte of a pad twice | The sum of the notary's S and S′ | The same |
| `Folded` takes its point from a constant | Errors that vanish at a known ρ | The tags and the message follow the seed |
| The point comes from stream 0 | ρ and λ are tied to the first χ | A known answer |
| Every group has one AES key | The margin on Δ | A known answer for the trees |
| The notary ignores `matches` | Its opening, and so vN, to a borrower that lied | A lying borrower gets no opening |

I wrote the first two tests. Each passes on the code, and fails with its change. The session's tests might catch the last change. None of them asks for a fold by name. `the_linear_test_compares_42_bits` finds vP by its frame's position, so it must be rewritten, and stay as strict.

### 6. A failed check leaves `Prepared` usable (low)

`complete` takes `&mut self`. After it fails, a second call returns `Ok` and `handshake` can still be called. The released version has the same shape, and our client stops. But the fold's stock runs its checks of the extension and the trees there, and a failed check must end the session. Found by reading.

### 7. A fold is not charged for (low)

The notary folds whenever it is asked, and `Plan::cost` has no term for that. Found by reading; I didn't measure it.

## The parameters, estimated again

The noise has 2¹⁸ places and weight 256, and there are 2¹⁷ outputs. The release shows the borrower nearly all of the notary's, so I assumed that all are known.

| Attack | My figure |
|---|---|
| Prange, with the trees' parities and free elimination | 2²⁵⁵ |
| Collision search with 2 to 8 holes outside the set | No better. I allow 2⁴⁰ for regular-noise refinements, which I didn't compute |
| Algebraic, from the Hilbert series of Briaud and Øygarden, with no guess | Degree 28, a matrix of side 2³⁷⁸ |
| The same, with the best guesses | 2²⁸³ if solving is quadratic (degree 2, 47% guessed), and 2²⁵⁴ even if it is linear |
| Any one of 2⁴⁰ batches, since all share one code | At most about 2²⁰ less |
| Linear tests | `bias.rs` gave 2⁻⁴⁷·⁷ for a bias above 2⁻⁹⁰. A random code's lightest words have about 2⁻⁹², so this code loses little |
| Selective failure | m bits with chance 2⁻ᵐ. Failures in the set-up aren't counted, so 2³⁰ sessions buy 30 bits |

With every allowance taken together that leaves more than 160 bits. The linear figure is 180 bits as work for a constant advantage. It is 90 as the advantage of one test, for an attacker who is handed the lightest word, and finding that is itself a decoding problem. The trees' hash gives 2⁻¹²⁰ for each AES call, which is above the transfers' figure but not 128.

## What held

- **Trees.** The corrections and repairs give Δ at the hole. The salt follows the base batch, x is masked, and the response is hashed and given once. Every MAC comes through `OwnBits::read`, after the check. Lots don't overlap, and batches 0, 1 and the reversal's are distinct.
- **Masks.** The two steps use disjoint bits of a pad. The borrower's shares of single bits don't depend on the notary's strings, and its differences are under choices that serve once. Nobody reacts to a string.
- **Fold.** The squared constraint has the same solutions. Products, commitments and offsets all arrive before the seed is drawn, and before anything is opened. Every use is in a group, and the filling is zero. Nothing that the notary adds involves the borrower's Δ. The notary's own check keeps the plain constraints. `tags` would silently drop uses if 4·`CHUNK` exceeded `POINTS`; it is half of that, and a constant assertion would keep it so.
- **Equality.** C precedes vP. The notary compares before it decrypts, opens or tags. The stream covers C, vP and E. Secrecy against a cheater now rests on Diffie-Hellman, as the base OTs' already did.
- **Powers.** The borrower's factor is committed first and stays hidden. The notary's late commitment arrives before g has wires, and before the seed that tests it.

## The two replaced tests of local proofs

Together they are as strict as the released ones. The first is narrower: its cheater now changes its announcement after the challenge, where it used to forge an OT batch. The second is stricter, since it recomputes both parties' challenge from the bytes on the link.

| Left out of the challenge | First test | Second test |
|---|---|---|
| The base batch's hash | passes | fails |
| The announcements | fails | fails |

So the rule that a challenge covers the OT batch must cite the second.

## Not checked

- Any whole session, and the client's dialling. I built no new cheater, having no attack to try.
- The vector kernels, beyond reading the trees' hash; and constant time, beyond reading the source.
- The extension, the conversion and the key schedules, beyond their order against these steps.
- RM(3, 7)'s weights, beyond the program's own check of their sum. I read and ran `bias.rs`, and didn't write a second one.
- The 2026 attacks on regular noise and libOTe's figures: my one search didn't find them. The estimates are from formulas that I know, and treat the code as random against all but linear tests.
