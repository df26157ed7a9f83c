# A long request on a weak link missed its handshake three times

**Found by** a model that tested the limits. A request of 30 KB in AES-256, on 1 Mbit/s up and 2 down with a round trip of 120 ms, gave no proof in 300 s.

**Cause.** The notaries' logs showed it. Each session set up for 150 s, and then passed the 25 s that a notary allows a handshake. After 531 s the login was spent. The test of AES was folded already, so what was left can't be sent before the bank is dialled. A cold session has [tower S-boxes](../tower-sbox.md), which spare bytes in the set-up but take longer in the handshake.

**Fix.** After a handshake has run out of time, the request's later sessions have table S-boxes.

| Request, KB | Up and down, Mbit/s | Session | The proof takes, s |
|--:|--:|---|--:|
| 30 | 1, 2 | Cold, before | None, after 531 |
| 30 | 1, 2 | Cold, now | 417, with one lost session |
| 30 | 1, 2 | Prepared, so with tables | 24 after the login, and 212 before it |
| 30 | 2, 2 | Cold | 174 |
| 30 | 1, 4 | Cold | 100 |
| 20 | 1, 2 | Cold | 135 |

Each is one run of `bench --only aes256` on a busy machine.

**Not chosen: foreseeing it.** The client measures only its download, and these links fail or pass by their upload too. Tables take a third more bytes, which a wrong guess would add to a wait of minutes.

**What remains.** The first session is lost, which fails a guessable login. A link that is slower still fails with tables too, since a bank waits only 30 s: `known_issue_a_third_of_a_megabit_is_too_slow_for_the_handshake`.

**Test.** `after_a_handshake_that_was_too_slow_the_next_session_has_table_s_boxes`.
