# Doing the handshake before the login ends

Figures are medians from `bench --notaries 1`, of two to four proofs, in a development build on a 32-core AMD EPYC (Zen 4) virtual machine at a load of 50 to 70. Waits on slow links hardly depend on that load. [performance.md](../docs/performance.md) has the figures from a quiet machine.

## The problem

A prepared session still took 0.98 s after the login on 20/100/40, and 3.3 s for 8 KB on 2/10/100. Nearly all of that is round trips: the key schedule and AES take thirteen, and the server's hello two. None of them depends on what the request says. Only its tag, the request itself, the commitment and the attestation do.

## Options

| | From the login's end, 20/100/40 | 8 KB on 2/10/100 | Why not |
|---|--:|--:|---|
| Prepared, as before | 0.98 s | 3.30 s | |
| Fewer round trips in the circuits | An estimated 0.9 s | | We found one to remove; see below |
| Do the handshake as soon as the session is prepared | As the next row | | A bank drops a handshake at 30 s, and a login takes minutes. Renewing it would cost 6 MB every 15 s |
| **Do it when the login is submitted** | **0.24 s**, and 0.22 in TLS 1.3 | **0.61 s** | It needs a lead of about 0.8 s, or 3 s on the slow link, and a signal from the caller |

The work is moved, not removed: the bytes are the same 6.33 MB. A session that lapses, as after a mistyped password, wastes all of them. So a proof makes at most three early handshakes for each session, and then keeps a session that is only prepared.

## Who pays for a failure before the login

A notary can test a guess from the key exchange on, and a wrong guess fails the session. We bound that by counting a login's failed sessions, but here the failure comes before there is a login.

| Option | Result |
|---|---|
| Don't count them | The notary guesses until it is right, and the right session is the one that gets used. The symbolic model finds this |
| Don't count them, but stop early handshakes after the first | Still one free try for each call |
| Count them against the client's next login | Wrong for a client that serves several people at once |
| **Count them in the caller's signal, and charge the login that the signal announces** | Chosen. The login's requests wait until the handshakes under way have ended, or three early failures and three later ones could overlap |

A session whose notary has passed may lapse for free. That is why the check must end before the pause. A cold session sends its ciphertext inside the check, which saves a round trip, so a session that pauses has one round trip more in all (28 against 27 by the client's count). If the login ends with no lead at all, we don't start an early handshake, and lose nothing.

## The notary needed no new phase

We had planned one, because the notary ends a handshake that falls 10 s behind its least rate. But after the check, a paused session is just like one that waits for its bank: it holds about 50 KB and no thread, and its borrower answers heartbeats. So the tag became the first step of that wait, and the node didn't change at all.

## The request's length

The keystream is made for the whole capacity, and the length comes with the ciphertext. The alternative was to pad every request to the capacity, which would have put a header of ours in front of every bank, and a rule about it in every verifier. The spare keystream costs only its part of the linear test.

## The folded test stays

Once the handshake is hidden behind the login, we expected the [folded test](../docs/spec/aes.md#the-folded-test) to buy nothing, and would have been glad to delete its 850 lines. We built the product without it, by raising the capacity from which a session folds.

| 8 KB | Folded | Plain |
|---|--:|--:|
| 2/10/100, ready with 8 s of lead | 0.62 s | 0.61 s |
| The same with 3 s of lead | 0.61 s | 2.11 s |
| The same, only prepared | 3.30 s | 5.02 s |
| 1/1/100 with a megabyte of buffer, cold | 107 s | No proof in 200 s |

The last row decides it. The plain test is about 3.6 MB that can't start until the keys exist, which at 1 Mbit/s is 29 s with the bank waiting.

## Round trips from cold: not reduced

The aim was 25 in place of 27. That count is the client's, of how often it sent and then read, and it includes reads that wait for no answer. The longest chain of messages that depend on each other is 38 one-way trips, or 19 round trips, between the admission and the borrower's last message. Sending less eagerly would lower the count and lengthen the wait, so we looked only for real savings.

| Idea | Finding |
|---|---|
| The hello with the last TLS flight to the notary | It goes there already: the greeting comes before the client's Finished |
| The borrower starts AES's first round with its last announced hash, since its shares don't depend on the IV | The rounds alternate, and eleven of them then end on the other side. No gain |
| The conversion's first message with the trees' challenge | Saves one, if the bank's TCP connection is opened before admission. But on the reference link that stretch is bound by its 2 MB of download. And the session would count against the login before we know whether the link is too slow to go on. Not built |
