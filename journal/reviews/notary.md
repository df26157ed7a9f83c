# Review: a cheating notary and a curious lender

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. Two questions:

- Can a notary that also controls the link to the server read or change the request or the page, learn the keys and still pass the borrower's check, exceed the bounded leak, learn the server's name, get a fourth try, get a bad certificate accepted, or crash or hang the borrower?
- Does a proof tell a lender anything of its hidden bytes?

The notary could get the login sent to the holder of an expired certificate. All five findings were in the client around the protocol, which believed what a notary said. I found none in the joint computation or in the proof's hiding.

I read `crates/session`, `crates/mpc`, `crates/zk/src/vole`, the provers and the masks of `crates/zk/src/relation`, `crates/client`'s attempts, failover and directory, `crates/wire`'s connection and messages, and what `crates/proof` puts in a claim.

That includes the speed work up to 0d0cb8a: batched gates, the reversed extension's 18 trees, one-hot pads hashed in one pass, S-boxes lifted by columns, and expanding batches ahead. It leaves the constraints as they were, and each pad still has a tweak of its own.

## Findings

Each test was run first without its fix, and failed. The fixes are in commits `212e935` and `9bd9368`.

### 1. The notary chose the day on which the certificate was judged (high, fixed)

The borrower checked the chain at the session id's time and at no other, so that a wrong clock wouldn't matter. The notary mints that id. One that holds the key of any expired certificate for the name, and sits on the link, backdates the id and is then the server. No check of the computation sees this, because the computation is honest. The log would refuse the old id, but only after the request has left.

Dated ten days back, a session sent all 633 bytes of a request, cookie included, to a server whose certificate had expired the day before. Off the link, the same freedom tests whether the server's certificate covers a chosen day, and certificates' dates are public, so it narrows down the bank.

| Fix | Verdict |
|---|---|
| Refuse, before dialling, a time 24 hours or more from the borrower's | Chosen. Minutes and wrong time zones still don't matter. A certificate can be stretched by less than a day |
| Check the chain at both times | Stops the stretch, but keeps the test of chosen days, and a clock that is ahead blames the bank |
| Take the time from a signed checkpoint of the log | An old one can be replayed, unless the replicas sign a nonce for each session |

A borrower whose date is wrong now gets the error `clock`, which asks about it. Test: `a_notary_that_backdates_the_session_does_not_revive_an_expired_certificate`.

### 2. One notary could speak for the others (medium, fixed)

The names and loads in a notary's sample were taken as facts. By listing an honest address under its own name and then misbehaving, it got that address banned. By listing it under its own name or as closed, it made the borrower believe that no other was in service, and so got another try whenever it answered a dial first. Now only a certificate names an address, and only a notary's own word closes it. That costs a dial of a notary that really is closed. Test: `a_notary_cannot_talk_the_borrower_out_of_trying_another`. Its lie about being closed passed without the fix, because the honest notary won the race, so the directory has a test of its own for that.

### 3. In a browser, a notary could name a URL (medium, fixed)

A sample's address could be any printable text, and the browser dials `ws://ADDRESS/`. So `router.lan/reboot?x=` would be a GET of the notary's choice, from inside the borrower's network. Addresses that aren't `HOST:PORT` are now dropped. The test `a_notary_cannot_name_a_url` checks the directory; no browser was made to send one. A notary can still name any host and port, which the threat model now says.

### 4. Aliases bought a notary hours of the borrower's time (low, fixed)

Failures were counted by address, and a notary can list 256 addresses of its own. With 17 it got 68 hellos. At the 10 s that each may take, 256 would hold a borrower that reaches no other notary for an estimated three hours. Hellos now count by the certificate's name, and it gets 4. Addresses that accept and then fail before a greeting can still cost an estimated four minutes. Test: `a_notary_with_many_addresses_gets_no_more_hellos_than_one_address_would`.

### 5. The third failure advised a fourth (low, fixed)

The last attempt's error kept `retry_after_ms`, which is documented as "safe to retry". A caller that obeyed it would give a guessing notary any number of tries. The hint is now withdrawn (`three_notaries_get_one_attempt_each_and_a_fourth_none`). A notary on the link can still make its failure look like the server's, which ends the `prove` with a hint. No bound inside one call can stop a caller's loop.

### What the docs left out

- The bounded leak covers both write keys, so a guess can be about the page as well as the request. Each redirect is one more session to guess at.
- Timing shows the notary a redirect, and hints at the page's length.
- A login in the path reaches the lender.

### What no test covered

With the lender's QuickSilver masks removed, only the test of a fixed proof's hash failed, and a change of version would have renewed that. `other_keys_and_other_hidden_text_explain_the_same_proof` takes a real proof and finds, for three other pairs of keys, the random bits under which they would have given the same messages. It fails with one mask fewer.

## What held

All by reading and on paper.

| Attempt | Why it fails |
|---|---|
| Learn the keys by false tables, then pass the linear test with every value known | It still needs the low bits of E·Δ, and no message depends on the borrower's Δ except under the hash or a leaf that the notary lacks |
| Learn bits of that Δ from the OT checks first | m bits cost 2⁻ᵐ. All guesses together pass on a subset of the 2⁸⁷ values that pass the test |
| Cancel an early stage's error in a later one, once its seed is known | The last stage with an error has a seed sent after its wires and their batches were received |
| Offer false weights, and read 42 chosen sums of the borrower's shares from vP | It works, but the notary committed first. If vP told it anything, the session ends and those shares serve nothing |
| Choose its own Δ as zero | Both of its pads are then the borrower's, which harms only itself. The borrower's A1 stays masked |
| Shift an input of a local proof after its challenge, through the borrower's colours, which that challenge doesn't hash | The colours are committed earlier, and other colours violate a gate on the list. The fix for the hashed challenge holds from this side |
| Extend an announced inner hash to a secret one | No secret message starts with an announced one and its padding. A(2) = A(1) needs a false outer hash, which is proved |
| Use zero factors in the conversion | The sum is c·f² − xP + d, for a ratio f of the borrower's coordinates. x − d is no square on the curve, so the sum isn't constant. Making u zero means guessing xP, or is an abort that the notary knew of |
| Choose the conversion's pads after θ | They come from the borrower's batch |
| Fix g, or learn the borrower's factor from Gilboa's product | The factors have inverses, the choices are random, and a false offer is a guess at one bit |
| Use the Finished that leaves before the check | A notary with the keys has a connection with no login, and the borrower stops |
| Forge the request's tag, or replay the ciphertext when a POST is retried | The notary never has the borrower's share of the tag until the record is on the link |
| Learn from the final proof, with a chosen challenge | A1 has a fresh mask, and A0 follows from it |
| Read frame sizes, or an early reaction | Sizes follow from lengths. Before the check, the borrower tests only MACs, hashes and encodings, and each failure ends the session |
| Test a guessed bank against the handshake's hash | It covers the server's signature and the borrower's point, and the notary has neither |
| Flood lanes or frames | The allowance bounds a session's bytes, read-ahead stops at 64 MiB, and every phase has a deadline |
| Lender: read the sumcheck's messages, the nonces or the length | The messages are committed under the hidden leaves' bits; the rest depends on public values |
| Lender: use H and the masks | They are the server key's blocks at counters 0 and 1, and text starts at 2. The client's tags aren't in a proof |
| Lender: get from the server's key to the client's | They are two halves of one HMAC output |

## Against the published constructions

I couldn't get the papers' texts, so these are comparisons with public code that cites them.

| Part | Compared with | Result |
|---|---|---|
| SoftSpoken's tree check | libOTe | The same sum and hash of 256-bit leaf commitments. Ours compares once for all trees, so a failure doesn't say which |
| The product of Doerner, Kondi, Lee and shelat | Silence Laboratories' Protocol 5.2 | The same equations, with one mask. They take 256 + 2·128 choices; our 416 are the same formula for 80 statistical bits |
| Three halves | mpz's description | The same shape. The borrower's privacy doesn't rest on it: any bytes are a table, and the colours are checked as constraints |
| SoftSpoken's VOLE check; the reversed base OTs | nothing | Derived again. Two mask blocks cover the 256-bit answer, and the borrower's Δ is a batch with no other use |

## Not covered

- Timing was judged from the source, not measured, and the compiled code wasn't read.
- The vector kernels, the sumcheck's tables, and what the HTML reader discloses.
- Certificate parsing, socket options, the log, the relay and the extension's pages.
- No cheater in the tests adapts to the linear test's seeds. That it gains nothing is the argument above.

## Second review: after the speed work

Model-reviewed, by another model that wrote none of the code, at `9f21b76`. It asked the first question above of what had changed: the unproved outer hashes, Finished's open keystream, the one-hot steps inside the key schedule, the spaced counters and 24 trees, the vectorised gates and folds, the spare session and the second greeting. Again nothing was found in the joint computation, and three things in the client. Each test failed before the fix, which is `d369c02`.

| Finding | Fix | Test |
|---|---|---|
| Medium. A refusal's hint had a deadline only in the admission that got it. A notary refused with a hint of 49 days, the next notary failed a session, and the borrower slept on the hint with no message. A spare's hello or a lookup could plant one too | An old hint longer than the borrower's patience ends the proof with that refusal | `a_hint_of_49_days_does_not_put_a_later_session_to_sleep` |
| Medium. After a POST was answered with a redirect, a failure of the next session kept its advice to retry. A notary had only to refuse, and a script that obeys exit code 75 sent the POST again | No later error advises a retry | `a_refusal_after_a_redirected_post_does_not_advise_sending_it_again` |
| Low. A notary caught cheating in a spare's set-up went unbanned if the spare was dropped | It is banned at once | `a_notary_caught_in_a_spare_that_was_dropped_gets_no_session` |

The docs left out that the server's random and the extended master secret help to narrow down the bank, and said that no request byte has left when a notary is caught, which is false of the release.

Two limits stay, both found by reading:

- A notary that lies in the key schedule ends the `prove` with the server blamed, and one that always claims no load is chosen whenever it is among the first two. The borrower can't tell that from a server's refusal: even the release wouldn't show a false pre-master share.
- A notary can list TCP proxies to an honest one and cut each hello. Four of those rule the honest one out for that proof, so the cheater may get all three attempts, but no fourth.

### Guards taken out

| Change | Session tests that failed |
|---|--:|
| The borrower announces the hidden hash if asked | 1 |
| No check of the keys after the release | 2 |
| The linear test always passes | 4 |
| No check of opened shares; of a tag's share | 1; 1 |
| The last constraint of each fold has a zero coefficient | 4 |
| A fixed seed for the coefficients | 1 |
| The linear test compares 16 bits | **0**. `the_linear_test_compares_42_bits` now fails at 41 |
| No x·y² = y | **0**. The folds are now compared with plain ones, in `engine/aes/tests.rs` |

Those comparisons, the gate's tests and the notary's cheaters passed at all five kernel levels.

### Tried on paper, without result

| Attempt | Why it fails |
|---|---|
| Choose the client's IV so that Finished's open keystream is H, a fingerprint or part of the request's | H and the fingerprints have counter 0, and the two records have other explicit nonces. The S-boxes' plan doesn't depend on the IV's value |
| Alter the hellos, and choose the Finished that the server expects | That needs an inner hash of another transcript. No chosen value lands where the transcript's hash does, and no announced message with its padding starts one |
| Run the decoy under the pre-master secret | It gives the first 32 bytes of the server's master secret, but the true A(2), and so the last 16, is never computed |
| Answer in the server's place with a decoy's keys | Until the release the borrower only frames and counts records. Redirects and the length to wait for come after the check of the keys |
| Abort after seeing a POST's ciphertext, and deliver it during the retry | The notary lacks the borrower's share of the tag |
| Guess for free in spares | A set-up's checks depend on that session's offset and the conversion's choices, never on a bit that masks a share, and a session gets two spares |
| Guess the offset tree by tree, now that trees are shallow | A wrong guess is final, so the offsets that pass everything are still among the 2⁸⁷ that pass the test |
| Find a keystream block repeated by the shared rounds | A block's place is in byte 0 and its run in bytes 1 to 4, which lie on other diagonals. `sums` refuses a carry into byte 5 |

Not examined: compiled code and timing, the portable and bitsliced kernels' source, the circuit compiler, the transposition, the conversion outside its products, message decoding, certificates, the browser's transport. The docs give every step and check, but not the hashes' labels or each circuit's gates, so they are enough to rebuild the protocol and not to interoperate with it.
