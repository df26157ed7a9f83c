# Review: looks with a reverse test

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I read the change that became 92c143d, and ran none of it. It follows [the first review](looks.md), [the second](looks2.md) and [the third](looks3.md).

**It should not become the default.** I found no forgery and no practical attack, and the reverse test is sound. But findings 1 to 4 each make a stated guarantee weaker than it is without looks, for a saving of about 9 s on one kind of request. The project's rule is that no saving may weaken a guarantee. Finding 1 can be narrowed in code. Findings 2 and 4 come with any look, so they need the owner to waive the rule.

## Findings

### 1. The reverse test makes the borrower's Δ a lasting key to the page (high)

Without looks only N offers transfers. P's Δ then guards soundness alone, and is worthless once the session has ended. That is why the table of bounds charges its search to T, the work done "while a session is open".

Now P offers H(m) + H(m + Δ) + d for every wire of AES, where N has the MAC m. The weights d are linear in P's MACs, which are N's keys plus P's shares times N's Δ. So a notary that keeps a look's messages and finds P's Δ **at any later time** unmasks every d, solves for P's shares, and has the server's key. It needn't cheat, and P sees nothing.

The offers also give it the targets. Round 1's announced inputs are in no constraint, so their weights are zero: over 16,000 known pads of 42 bits, under one key of the hash. N tries u, looks up π(u) + u among the pads plus their tweaks, and checks a match by one inversion. That takes about 2¹¹⁴ AES calls.

| Term in claim 2, for the page | Chance | At T = 2⁶⁰, Q = 2⁸⁰ |
|---|---|--:|
| Without looks: the search for Δ | T·2⁻¹⁰⁸ | 2⁻⁴⁸ |
| Without looks: all searches after the session | 3Q·2⁻¹²⁸ | 2⁻⁴⁶ |
| With a look, by the search above | Q·2⁻¹¹⁴ | 2⁻³⁴ |
| With a look, by the spec's own figure | Q·2⁻¹⁰⁸ | 2⁻²⁸ |

Claim 2's total of 2⁻⁴¹ is thus false as written. Nobody can do 2¹¹⁴ calls, but 12 bits or more of lasting margin are gone, with AES-256 too. N needs the ciphertext, from the link or a proof. The client's key isn't touched.

**Mend.** Hash the reverse transfers with no gain from many targets, as by BLAKE3. P's silent trees then still give Δ in [about 2¹²⁰](../../docs/spec/silent-ot.md#against-a-cheating-holder), so they need more keys too. Put what is left under Q in the table.

### 2. Counting looks in n is correct, and the bound is weaker (medium)

N6's argument does carry over, and B(sessions + looks) is a true bound. As an account of the leak it is honest. As evidence that nothing was weakened it is a change of measure: the formula stays, and the same requests give a larger n.

| Sessions with two looks each | 1 | 10 | 100 |
|---|--:|--:|--:|
| Factor for the page, without looks | 2 | 176 | 2¹⁷·³ |
| With looks, Σ C(n, i)·3ⁱ | 4 | 3,676 | 2²²·¹ |
| As the spec now counts, B(3n) | 8 | 4,526 | 2²²·¹ |

That is 1 to 4.8 bits. A notary on the link can cause looks by delaying records, also from a server that closes. A wrong guess used to stop the request, so one bit of a given response was a gamble. Now it is certain, and the guess is chosen after N has seen the ciphertext. "As many as a GET to a server that pauses" compares with another request: the POST had one such place in the session that sent it.

The login keeps its bound unless the response repeats or renews it. A `Set-Cookie` is in the head, which is what a look reads.

### 3. A restored notary no longer stops a forgery (medium)

`forgery.pml` bears a snapshot taken after the request's tag, and without looks the code does too: all that such a notary will do is take a commitment. Now it also answers a guess at the server's key in each look, with nothing logged. About 128 restores at one bit each give the key, and the one logged commitment is then to a forged page. Any borrower can ask for a look, on a GET too, so no setting in the client closes this.

A8 assumes snapshots away, so claim 1 stands and what is lost is a second line of defence. It now takes many restores where the third review needed one. model.md concedes it in a late bullet, but its table, and argument.md below F7, still read as before. **Mend:** log an entry for the session and the look's number before each look, and refuse a repeat.

### 4. Some of the page's text steers what others see (low)

An honest N learns the number of looks, and so whether the head is over about 1,650 bytes. A relay learns whether the head declares a length, and can ask of up to two records whether their last 96 bytes look like an ending. Off the link, a cheating N can test the records' number and lengths. The spec says all this truly. But it is more than before, and security.md's rows would have to grow.

### 5. A look can still be slower than the silence (medium, not security)

The gate divides time by bytes *down*. The reference session uploads 0.26 MB in 6.59, and a look 1.3 in 4.7. At 1 Mbit/s up and 16 down, the session's steps take about 0.9 s a megabyte, which passes. A look then takes over 10 s, and two over 20, out of a template's 60. An *unknown* adds a fresh 10 s. Nothing reads the server during a look, so a close goes unseen until the next *unfinished*. By arithmetic. **Mend:** gate on both directions.

### 6. Documents and tests (low)

- "It chose its side of that test before it learned anything from its own" isn't enforced. N collects P's parcels after it has queued its opening, and waiting flushes that. P can hold them back and learn that it passed. That is only a right guess, so it does no harm. Collect first, or reword.
- guards.md has no row for any new **[!]** rule. I saw no test that N's reverse seeds follow P's commitments, or that its offers' hash has a fresh key.
- encoding.md has none of a look's messages, and row 24 lacks the new byte.
- "P's number … is the one that N computes itself" fails for N's Δ = 0. The number is then uniform under the proof's mask, which is as good.
- F's step 5 lets a look start with step 3, whose predicates cover no ciphertext or length. A look's do.
- A last chunk written `00`, or with an extension, and followed by a stray byte is still *unfinished*.

## The guarantees, one by one

| Sentence | With looks |
|---|---|
| Promises 1 to 4 | Same. No share of a key leaves before the receipt |
| Promise 5 | Same, by reading: a look without room is declined |
| "The borrower never holds the keys before committing"; "in TLS 1.3 to 64 bits about the server's" | A cheater gets the server's key with chance 2⁻⁴¹ a session, in every mode, and is never attested. Any borrower reads 3.5 KB with nothing logged |
| Can't "hold the server's key before committing, in a session that gets attested" | Same |
| Claims 1 and 4 | Same under A8, but that the 2⁻⁶³ triples, which doesn't show in 2⁻⁴⁶. The binding is fixed before any reading. See finding 3 |
| Claim 2, "F's leakage and no more" | True only because F now leaks more (finding 4) |
| Claim 2's 2⁻⁴¹ | **Weaker** for the page (finding 1) |
| Claim 2's B(n) | **Weaker** for the page (finding 2) |
| Claim 3 | Same against a lender alone. With N it inherits findings 1 and 2 |
| "176-fold over ten" | Same for a login that no response shows |
| "One try a session" | Same, since the first failure ends it |
| "No plaintext enters the joint computation" | True, but ciphertext and its keystream now both do |
| A relay can't "read or change anything" | **Weaker** by a few bits of framing (finding 4) |
| The model's property for a snapshot | **Weaker** (finding 3) |

## The third review's findings

| Finding | Now |
|---|---|
| 1: padding | Closed. `read` gives nothing of a record until its last byte shows data |
| 2: guesses | Stated truly, not closed (findings 2 and 4) |
| 3: the server's key | The faults and the binding are closed. The snapshot remains (finding 3) |
| 4: slow links | Closed for the download. Open for the upload and a close (finding 5) |
| 5: the failing test | Replaced. It reads P's number, and a test in `equality.rs` shows that each of 42 bits counts |
| 6: wrong verdicts | The stray bytes are closed for a plain `0`. The likeness is stated |
| 7: the path | Counting false records is closed in TLS 1.3. The rest is stated, but not in security.md |
| 8: wording | Closed |

## What held

- **Seeds.** Stage s needs the inputs and the key of round s + 1. Each party draws its seed in round s + 2, after it has heard both. The last seed follows the outputs.
- **Coverage.** Every stage goes through `Engine::test`, which folds both sides, and `end_reverse` refuses an unchallenged group. Each party proves in one direction only, so the stages' weights don't mix. The reverse proof has its own mask, and each side its own key for the hash.
- **A faulty borrower** is opened only H + n before both tests, and n stays secret until the release.
- **A notary with chosen Δ, seeds or errors** reads P's A0 and number only by passing. Then every constraint holds, so E = 0 for any seed, and its MACs bind its choices. That answers engine.md's old ban, apart from finding 1.
- **The session's own check** has the same seeds, transfers, masks and order. Two things differ: vP is no longer sent, which is a gain, and the powers' empty sum draws one unused χ on both sides.

## Not checked

- I built and ran nothing, and didn't try finding 1's search on a smaller cipher.
- The OTs and the masks, which I took as given; `all_reach`; the HTTP reader; admission's figures; the fuzz target.
