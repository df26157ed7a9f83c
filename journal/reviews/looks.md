# Review: looks at a response's framing

Model-reviewed, by a model that wrote none of the code. It is no audit and no proof. I checked the argument (docs/spec/end-of-response.md in that commit) on paper and then against the code at an earlier form of 3bd0658, once as a cheating borrower and once as a cheating notary.

A borrower gains no forgery. But a notary learns more of the page than the argument says, and isn't paid for the work. It is sound once findings 1 to 3 are changed. Finding 1 weakens a guarantee, so it takes a decision and not only new words.

## Findings

### 1. A false keystream asks about the page itself (high)

The text says that the leaked bits concern the page only for a notary that also sees the server's records. That is false. The borrower parses ciphertext plus keystream, so a notary that flips the decoding bits by e makes it parse the page plus e. That needs no key and no sight of the link.

I tried it on `Framing::judge`, with a page of 5 KB whose body starts `{"balance":NNNN`. An e made from the layout alone turns the bytes before the digits into `Content-Length:`, and those after into an empty line. For all 1,286 balances that I tried, the verdict was *whole* exactly when the balance was at most 5,007. The notary sees a commitment or a wait, and can then feign a crash before the release would expose it. I didn't run this through a whole session.

| A failed session gives | Before | With looks |
|---|---|---|
| Bits, for certain | About one | Under 9. About 4 if the notary can't make the server pause |
| About the page, to | A notary on the server's link | Any notary |
| Of | Any byte | The first 2,048 bytes and the last 128: new cookies, and all of a short answer |

I see no cheap way to authenticate the tables. Either keep the wait of 10 s, or accept this and state it in the threat model. If it is accepted, look only where the request can't be repeated: that is one session, so 9 bits and not 27. As written, a notary can also bring a repeatable request to its last chance, which looks.

### 2. Looks aren't charged for (medium)

They are served after admission has shrunk the session to 128 KB and settled its processor time, and `Plan::cost` has no term for them. For 3.4 KB a borrower gets up to 38 or 54 MB, about eight times what a small session in the cheapest mode was admitted for. One that stops reading keeps a group's tables, over a megabyte, in memory for up to 240 s. Charge each look's traffic, time and memory, and refuse it when there is no room. Found by reading.

### 3. An honest notary learns the page's length (medium)

The counters give the last record's length to 16 bytes, or better when the tail spans two blocks. For one record that is the response's length, and for more the nonces' count nearly gives it. Every short record in the head shows its length too. The threat model says only that timing hints at the length, and must now say this.

### 4. Smaller points (low)

- The bound counts messages. The HTTP reader takes variable time on text that the notary shapes, and the text should say so. `Looks::check` should compare in constant time.
- The table of outcomes omits whether the borrower commits before or after the wide tail. I count at most 13 × 33, which is still under 9 bits.
- The borrower's argument lacks a third case: a false share violates no constraint, and gets a key attested that no server has. Looks give no H or mask under that key either.
- In TLS 1.3 a ticket inside a response counts towards a length, as padding does, and can lose a POST's proof.

## What held

- **No forgery.** The notary tests each block's last four bytes, whatever its nonce. With nonces of 12 bytes, every tag's mask has counter 1, and H and the fingerprint have 0. So choosing explicit nonces gains nothing. The limit is counted before any garbling.
- **No key for the borrower.** Labels are chosen by committed shares, under a fresh hash key. Each group has a fresh offset and labels, and only the outputs' permute bits leave. A borrower that changed the key's wires fails the notary's check, whose seed is still secret.
- **No key for the notary.** No label or output goes back, and only the server's key is an input. Blocks never depend on a decrypted number, and none is asked for twice. Every way out of a session before `Looks::check` counts against the login.
- **No cut page.** A wrong verdict ends in a commitment that the borrower's reader, and the lender's, find incomplete. It can cost a proof, and can't make a false one.

## Not checked

- The session's and the command line's tests, which I only read. Of the client's I ran those of `framing`.
- The garbling scheme itself, and the S-box's algebra beyond its test of all 256 inputs, which I read.
- The lender's check of tags and of completeness, which I took as given.
- Any timing, and the notary's cost by measurement.
