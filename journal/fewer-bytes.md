# The search for far fewer bytes

**We found no sound way, and built none of these.** The best saves 4%. Three fifths of the download is garbled SHA-256 at the known lower bound for such schemes, and most of the rest is an inner product whose rank is its length.

P is the borrower, N the notary and S the server. Every figure is counted. The arguments are a model's, and nobody has reviewed them.

## The problem

Since [the short tower](short-towers.md), the downlink is busy from the admission to the request at every size. On 20/100/40 each megabyte is then 80 ms of the wait, and on a fleet's machines a third of the notary's core goes to moving bytes.

| MB down, TLS 1.3 | 2 KB | 8 KB |
|---|--:|--:|
| Tables: 283,412 ANDs of 197 bits | 6.98 | 6.98 |
| Labels of 9,728 inputs | 0.31 | 0.31 |
| The circuits' linear test, 42 bits a gate | 1.54 | 1.54 |
| The S-boxes' strings | 1.12 | 1.79 |
| AES's linear test, 42 bytes a committed byte | 0.85 | 3.21 |
| Trees, powers and the rest | 0.6 | 1.05 |
| Measured | 11.4 | 14.9 |

## The tables

| Idea | Saves | Why not |
|---|--:|---|
| Fewer than fourteen compressions | | Each one's input or output gives a key to whoever has it. [Nine](fourteen-compressions.md#options) would give N the master secret |
| Count each column of a sum modulo 4 or 8 | A loss | Lifting a bit costs a block, so a full adder takes four blocks where it now takes 1.5 |
| Show half of each secret, as TLS 1.2 does, so that four rounds of each state are public | 0.17 | It takes a round trip for each secret, and halves it |
| Finish each opened state's last rounds alone | 0.18 | Sound as far as we see, but it changes every circuit and adds six local proofs, for 14 ms |
| One block for each input of N's alone | 0.04 | Too little. P's inputs need two, because the tables precede the transfers |
| P garbles two compressions | 1.2 down, for 1.0 up | It loses 6 s on 1/20/50, and P must choose before it has seen its uplink |
| A bit for each gate, by homomorphic encryption | 6.9 | We know only schemes that take about a millisecond a gate, where a notary has 40 ns |

## The linear test

It gives the parties shares of Σ wⱼ·dⱼ, for P's bits wⱼ and N's weights dⱼ of 42 bits. The weights are known only after the challenge, so whatever is prepared, N must send as many weights as the form has rank.

| Idea | Saves | Why not |
|---|--:|---|
| **S vouches for the first circuit** | 0.46, and 87,000 of N's committed bits | See below |
| **One constraint for all the powers.** Each is gᵏ·g² = gᵏ⁺², so the form has the rank of one product | 0.04; 0.17 | Sound, as [the fold](../docs/spec/aes.md#the-folded-test) is. P must send its share of the sum behind its seed, or both must add up 128 subsets of the tags, which takes longer than the bytes do. It is 14 ms at 8 KB |
| The same for AES's last round, once P knows the keystream | Nothing | It moves 0.34 MB earlier, which no longer matters |
| Karatsuba's method on each byte: 24 choices of 6 bits | A loss | A byte is in four products, as x, x², y and y², and one transfer a bit already serves all four |
| One correction for a whole byte, from all but one of 256 pads | A loss | Those pads take seven blocks, against 42 bytes |
| A fold in GF(2⁴), on the tower's own values | About half of AES's test | A group could have only eight S-boxes, and each group costs 672 bytes |
| P's bits are a code of a sparse vector, so N could transpose the code and answer one private lookup a tree | A loss | A lattice query of about 14 KB replaces 5 KB of weights. Longer trees would leave the cache |
| Put N's MACs in the labels, so that the tables carry the test | A loss | P has each MAC's key, so a label would show it N's share |
| Test only the blocks that hide a secret | | A false block can be the key itself |

### S vouches for the first circuit

If S's flight decrypts and its signature verifies, both states of the handshake secret are the true ones, so that circuit needs no test. That is 37 ms at any size, and we estimate 5% of the notary's arithmetic.

It holds only if P had the record with the signature *before* it opened the inner state. Otherwise N garbles itself the secret, decrypts the flight and encrypts it again under keys that it knows. P can't tell which record that is until it has decrypted. So every session must also be able to test the circuit late, for a server whose flight is slow or long, and must make the committed bits for that. Soundness would then rest on the order in which bytes reached a socket, and on a path that is seldom run. We left it for a release that can have it reviewed.

## The strings

| Idea | Bytes an S-box | Verdict |
|---|--:|---|
| A table | 66, in half a round trip | Kept for short requests |
| A table whose strings follow the announcement, in the rounds where N hears it first | 40 in those rounds | Not built. It spares 0.23 MB at 2 KB, but only by sending the rest while P waits |
| A multiplicative mask | | It shows which inputs are zero, and so the key |
| A tower in one round trip | 25 | [Built](short-towers.md). It *adds* 10 bytes to the old tower's 15 |

## What would change the picture

Bytes that travel before the borrower waits cost nothing, and [ready sessions](ready-sessions.md) already move nearly all of them there. For a cold proof the floor on 20/100/40 stays near 1.2 s at 2 KB and 1.5 s at 8 KB.
