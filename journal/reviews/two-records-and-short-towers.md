# Two records, short towers and opened keys: a model's review

By a model that wrote none of the changes, and tried to forge a page as the borrower P, or to learn a login or a key as the notary N. S is the server and V the lender. It covers the protocol from e1962b7b to 25aad5e4. It is a reading with four small scripts: nothing was built, and none of the product's tests was run. The findings describe that commit.

**One attack was found: P can delay the second of two records.** No way was found to learn a key or a login, and no bound moves.

## Findings

### Medium: a delayed second record cuts a body short

The argument lets P withhold the second record, and has the marker's answer show that S read it. That shows that S's *parser* read it in the end, and not that the application had it when it made the page.

P can cut any request at any byte. A plan of over 16,384 bytes lets N take any two lengths within the capacities, and `check_delivery` takes any cut. So P sends the first record, waits for the page, and then sends the second. An application that takes a short body in one read always got all of it from one record, and now gets a part.

I sent this over plain HTTP to Node 20, with a handler that I wrote around `request.once('data')`:

| The body `a=1&type=credit`, and then the marker | The application saw | The marker's answer |
|---|---|---|
| At once | `a=1&type=credit` | 200 |
| With a pause after `a=1` | `a=1` | 200 |

By my reading V accepts the second, and takes the page for the answer to the whole body. It needs such an application, and a POST whose end changes the page. So "it took each request whole" and "When P sends the second record changes nothing" don't follow from A7.

| Fix | What is left |
|---|---|
| With the marker's answer, V takes only a cut at 16,384 bytes, as an honest P makes it | P can still move the cut into a short body, if the template and S let it pad a cookie that far |
| V refuses a cut at or inside a body that fits one record, and P cuts in its head | Bodies that no application could ever take in one read |

### Low

- **Claim 1 says that S accepted the request, none, or all but its last blank line.** V also takes a cut inside the marker, where S may have answered without the rest. The pages are right, but the sentence isn't.
- **The reader of pages without a shape takes any framed answer for the marker's,** also one that it has itself judged may be a memo (`has_surplus`, in `selection/tapes.rs`). It needs a server that both miscounts a length and answers a cut request. The fix is to pass `check_delivery` false then.
- **No cheater sends `Next::Hasten` twice, or after `Next::Settle`.** The notary refuses both, by my reading.
- **No cheater commits a false secret of ML-KEM.** The argument that it only spoils the keys is right.
- **A disclosed key opens the reason phrases, and the type and age of the marker's answer,** with no item of consent. They are searched for secrets of eight bytes or more. The marker carries no login, and the template fixes a document's type.
- **[silent-ot.md](../../docs/spec/silent-ot.md#side-channels) still says that the check's weights choose addresses.** The new check has no such weights.

## The attacks that failed

| Change | Attack | Why it fails |
|---|---|---|
| [Two records](../two-records.md) | A reader skips `check_delivery` | Three places open evidence to verify it. The shaped reader calls it, and the two others, the frozen one included, go through `pages` |
| | P gives V another cut, or none | The digest covers it, and the version |
| | N makes both nonces equal | It tells one IV, and P keeps the difference |
| | A hidden body holds a request, whose answer passes for the marker's | S would have to leave that much unread, so the page can't depend on anything after it |
| [A browser's hello](../a-browsers-hello.md) | P has S take a throwaway share | The attested keys come from N's scalar, so S's tags fail |
| | P picks the secret of ML-KEM to cancel the curve's | They are joined and hashed, never added |
| | P asks for a ticket in a hello of both versions, and S takes TLS 1.2 | V's rules follow the version that S chose |
| AES-256 in TLS 1.3 | A party gets both halves of an HMAC | Each is opened what it was with SHA-256 |
| [The short tower](../../docs/spec/aes.md#the-tower-s-box) | P reads N's monomials of s from the strings against r | Each of the 18 bits has its own bit of the pad that P lacks |
| | N's share of the norm depends on its own mask s, which then doesn't hide it | That share takes only the four bits that depend on r |
| | N sends false strings, and reads P's share of the inverse | t is fresh, is P's alone, and otherwise only chooses in transfers |
| | N sees P's next announcement early, and picks errors that cancel | A stage's seed hashes N's own announcement too |
| Overtaking messages | A check runs before the bulk that it covers | The receiver collects each parcel first, and a cheater could always reorder its frames |
| P's early trees | N picks its base bits after P's salt | The trees follow N's base batch, and use no MAC of P's |
| `Next::Hasten` | P gets a second response, or a second offer of the products | Both are consumed by their first use |
| | N's false trees show in what P sends | P checks them before anything that uses a MAC |
| Padding | A peer sends it without end | It has one length, and a second is an error |
| The count's files | A crash loses a raised count | The first raise waits for the thread's sync, and then syncs itself |
| [Sums of bits](../../docs/spec/silent-ot.md#against-a-cheating-keeper) | Errors on several levels cancel in all 45 sums | A later repair changes no node above it, so the first level that differs stays visible |
| The code's shuffle | The new order of leaves weakens the code | It is a fixed permutation within each tree, and a puncture is uniform |
| [A document's key](../../docs/spec/shaped-proofs.md#documents-by-their-key) | A template puts a hidden page beside a document | Any hidden run but a listed head keeps the key hidden, for prover and verifier alike |
| | The key opens what a table or a compressed document hides | Both are disclosed whole anyway. Raw and inflated bytes are both searched |
| | The key opens TLS 1.3's tickets | Resuming takes a secret that the key doesn't give |
| The search's prefilter | It misses a secret | Its starts fold case more widely than the searcher does. An ASCII secret that the skipped pass would find is also found by the other |

## What I calculated

- **The tower's formula** gives 1/x for every byte, under 200 random sets of masks each.
- **The sums of bits,** on trees of five levels with blocks of eight bits, so that errors often cancel: 4,000 keepers with false corrections, and every puncture. No two punctures had equal sums and different leaves.
- **The new `lift`** equals Horner's rule on 300 random inputs.
- **The search for an offset** keeps its bound at 32 KiB, by a count on paper. A round's masks have 2¹⁸ pads. The largest circuit has eight compressions of SHA-384, so about 2²⁰·⁴. The fold's pads double, but show only 16 bits.

## Not read

- The vector kernels' lanes, `engine/src/circuit`, and the tower's tables in `subfield.rs`. The refactored weights of the linear test were only skimmed.
- The changes in `crates/zk`, and whether any new code takes constant time.
- Most tests' bodies. I matched each **[!]** to a test by its name.
- The client's survey, pacing and timing of the held-back line.
- The joining of tables, `link_by_login`, renewed tokens, and the decompressors.
