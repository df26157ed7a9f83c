# Review: looks, third design

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I checked the design in which a look also verifies its records' tags (docs/spec/end-of-response.md in an earlier form of 92c143d), on paper and against the code. It follows [the first review](looks.md) and [the second](looks2.md).

**I found no forgery, and no way to the key, the page or the login beyond a counted guess. But it should not become the default as it stands.** Findings 1, 4, 5 and 6 need code. Findings 2, 3 and 7 weaken stated guarantees a little, and I see no cheap mend, so they take a decision. The change leaves security.md, argument.md, model.md and guards.md as they were.

## Findings

### 1. TLS 1.3's padding is parsed as the body, and cuts a POST (medium)

Where the window ends inside a record, `read` passes on its text without knowing where the content ends. The type byte and the zeros then count as the response, and `walk` decides before the tail's odd ending is heeded.

I gave `Arrived::judge` one record with only a head, `Content-Length: 500`, padded to 2,048, 4,096 or 16,384 bytes. The verdict was *whole* each time, and so it was for a padded `100 Continue`. Up to 1,024 it was *unknown*. So a server that pads so much and pauses 50 ms after its head always loses the proof, even if it closes, where 10 s of silence served. The spec's "two ways" lack this one.

**Mend.** In TLS 1.3, wish for the last block of each record of the head, and parse none of a record until that shows no padding.

### 2. A notary's guesses reach further (medium)

**Off the link, it can ask about the page's length.** The weights cᵢ above the longest record's degree are zero, and so is ρⱼ for each unused record. A false offer for a zero bit goes unnoticed. In whole sessions whose longest record had 700 bytes, so degree 46, I damaged the notary's offers for one element:

| Element | Outcome |
|---|---|
| c₃₀, c₄₆, ρ of the second record | The test fails |
| c₄₇, c₄₈, c₅₀₀, ρ of a third record | Attested, with nothing noticed |

That is one question a look, and a right guess is free. By reading, the top weight is ρ times the additional data, which is linear, so the exact length can be tested too. The masks' nonces aren't shuffled either. The ciphertext enters the engine through the weights, so the argument no longer keeps guesses about the page to a notary on the link. I found no test that gets at plaintext that way: it would be bilinear.

**A wrong guess now pays too.** Before, it ended the session with no request sent. N6 rests on that, and F's step 3 even gives a doomed session's secrets away. A look needs the stronger claim that a doomed engine shows N nothing. I believe it, by E4, but it must be a step of its own. A session can now fail at five places, so for the page B(n) becomes Σ C(n, i)·5ⁱ over i ≤ 3, at worst:

| Sessions with looks | 1 | 10 | 100 |
|---|--:|--:|--:|
| Before | 2 | 176 | 2¹⁷·³ |
| Now | 6 | 16,176 | 2²⁴·³ |

The client's key is in no look, so the login keeps its bound unless the page repeats it. **Mend:** state this. Two looks would make the 5 a 3.

### 3. A cheater gets the server's key with nothing logged (medium)

The spec concedes the faults, and such a session is never attested. But any borrower can do this in any session, so these are now false:

- [The model's](../../docs/spec/testing.md#the-symbolic-model) forgery property, which bears a snapshot taken after the request's tag. The borrower faults a look, hangs up, and commits a forged page to the restored notary with no look. The log sees one commitment. argument.md claims the same below F7.
- Claim 1's "the binding was fixed before P could read it". It reads 7 KB first, with no cheating. K4's last sentence and the table of leakage are outdated too.
- security.md's "in TLS 1.3 to 64 bits about the server's" key. It is the whole key, in every mode.

Snapshots are assumed away, and one of a prepared session was already fatal, so what is lost is a second line of defence. **Mend:** narrow the model and the claims. Keeping the property would take a log entry before the first look. Found by reading.

### 4. A look ignores the link's speed and the server's close (medium)

Any pause of 50 ms starts one, also from a server that will close a moment later, and nothing reads the server meanwhile. By arithmetic:

- Below 2.7 Mbit/s one look takes longer than the 10 s that it replaces. At 1 Mbit/s it takes 27 s, against none for a server that closes. That comes out of a template's 60 s, and can run into a server's timeout for sending.
- Below 450 kbit/s four looks pass the notary's 240 s, and the POST is lost. The least pace admits 262 kbit/s.

**Mend.** Don't look where the set-up's measured rate makes it slower than the silence. Read the server during a look, and take no further one after a close.

### 5. A test fails (medium)

`the_linear_test_compares_42_bits` reads vP from the frame, which no longer has it. It guards the 2⁻⁴¹, so it needs a replacement as strict.

### 6. Two more wrong verdicts (low)

Both were tried on `judge`.

- A chunked response followed by a stray `\n` or NUL is complete to the lender's reader, and *unfinished* here. From a server that stays open it times out after 60 s, where 10 s served. **Mend:** *unknown* if the tail has a last chunk anywhere.
- A last chunk's likeness at a pause gives *whole* for a response that isn't chunked: one that runs to the close, or has a length beyond the first window. The spec says only "a chunk's own data".

### 7. The path learns a little more than the spec says (low)

By reading. After one look at a declared length, false records are counted and never checked, so a relay can feed bytes until the borrower commits. With TLS 1.3's padding the length so found is not "the one that it sees pass": it is the one that the padding hid. The number of looks also gives the head's length to about 1.7 KB. security.md's row for a relay needs these, and the spec's own list.

### 8. Wording (low)

- "No nonce, position or length": `Plot::weights` takes time in proportion to the records' lengths, between two messages to N. The HTTP reader's time depends on the page too. I didn't measure either.
- "The only equations … are sums of true records'": P also chooses the masks' blocks, so it can satisfy ones about a slot, a repeated block or H + n. They tell it nothing new.

## The earlier findings

| Finding | Now |
|---|---|
| First 1: false keystream | Closed |
| First 2, second 6: cost | Closed. A look is admitted as a new session is, and keeps its pace and the phase's deadline |
| First 3, second 3: an honest notary learns the length | Closed but for timing. A cheating one can guess at it (finding 2) |
| First 4: tickets and padding | Open in part (finding 1) |
| Second 1: vP | Closed. N can test the header for one number only |
| Second 2: edited ciphertext | Closed. `Glimpse::text` gives nothing of an unchecked record |
| Second 4: related keys | Closed for attested sessions, by the fingerprint. The faults remain (finding 3) |
| Second 5: spliced noise | Closed |

## What held

- **No forgery.** The counters are proved before any block is computed, and round 1 constrains the existing wires. Masks and H are never opened. The outputs are committed before N opens anything. The sum has a χ of its own. Each look has its own offsets and secret challenge, and `Passed` takes every engine's proof.
- **The tags' equation** is sound for any n that N picks, zero included, and covers each record's position, type and length.
- **The shuffle** works. N's tests are conjunctions, so it can't say "whichever slot has this counter", and the decoy spoils the sum of all.
- **Every failure in a look** counts against the login.

## Not checked

- I ran the session's tests of looks, the one of finding 5, and the client's of `framing`. I ran no real server, relay or slow link, nor the command line's tests.
- A look's memory and time, against what admission charges.
- The OTs, the masks and the lender's checks, which I took as given, and the changes to `powers.rs` and the fuzz target.
