# Ready sessions, lookups and named addresses, reviewed as a cheating notary

Model-reviewed, by a model that wrote none of the code. It is no audit. It covers what changed in the protocol and the client since 0.2.0 (`ee14c68`). The question was whether a notary can get the login, the page, or more guesses than [the bound](../../docs/security.md#the-bounded-leak) allows. The notary may be on the server's link, and in league with a relay, a lender or a marketplace's page.

I found no way to read the login or the page. Two findings gave guesses that nothing counted, and one let a notary name a private address. Each has a test that failed before its fix.

## Findings

### 1. A notary could end the call before any login paid for its guess (medium, fixed)

A handshake that fails ahead of the login is counted in the caller's `LoginSignal`, and the login pays when it arrives. The argument said that a caller who discards the signal gives the notary no choice. But the notary could choose whether the call ended. After a wrong guess it refused the next session for good, the call failed before the login, and the error didn't advise a new login. A caller that started again with a new signal then had a clean count. In Python and Kotlin every proof has a new signal. A failure just after the login's arrival also went round the login's count, and kept its own advice.

| Fix | Verdict |
|---|---|
| Once a handshake has begun, or the login has lost a session, a failure to prepare no longer ends the call. The request's own session meets it again, after the login has paid | Chosen. It is one rule in `stand_by`, for pages and templates and for any failure. The borrower has just submitted a login, so the error comes little later |
| Advise a new login in the early error | There is no login yet, so the advice has no meaning |
| Keep the count in the client | In a service, one customer would pay for another's handshake |

Test: `a_notary_cannot_end_the_call_between_a_failed_handshake_and_the_login`.

### 2. A lookup in TLS 1.3 reacted to a byte before its tag (low, fixed)

A session has no keys, so it reads the first byte of up to eight records to tell tickets from the response. That lets whoever is on the link test a guess at each, at the price of a counted session. A lookup has the keys, but used the same reader. An attacker could change the response's `H` so that the record passed for a ticket, add a guess to the next record's first byte, and see whether the borrower hung up. A failed lookup is silent and uncounted, so that worked in every proof.

A lookup now takes every record for data and checks its tag. The rehearsal still reads first bytes, since it has no login and no page. The test, `an_ordinary_connection_ends_at_a_changed_record_whatever_its_first_byte`, shows the reaction and doesn't go on to recover a byte.

### 3. A public suffix counted as the operator's domain (low, fixed)

In a browser, a name that a notary gives must be in a listed name's domain. The domain was the name without its first label. So a list with `fleet.co.uk` or `fleet.duckdns.org` allowed any stranger's name under that suffix, which can point into the borrower's network. The rule now uses the public suffix list. Test: `a_name_that_cannot_be_resolved_is_in_a_listed_names_domain`.

### 4. The argument left out a leak (corrected in the text)

If a shared session's page lacks a field, the borrower may try a session for each request, and the notary sees those. So with the template's author it can learn whether the page had the fields. That was already so for a request that waits for another's value. Bounds play no part in it.

## Checked by reading, and found sound

- **The pause.** I looked for a wrong guess that passes the check and shows itself during the pause, when dropping the session is free. A false share spoils the keys without failing the check. But in TLS 1.2 the notary never gets Finished's tag, so it can't ask the server, and in TLS 1.3 the server's flight fails while the session still counts. A record that is planted during the pause stays in the collector, and fails on its tag if the session is used.
- **The count.** A login waits for the handshakes under way. Cancelling, and leaving a slow notary for a spare, both drop the `Exposure`, which counts. A spare meets no server. A short secret is never sent after any loss, an early one included.
- **A session that a relay cuts off.** `excuse` clears it only after the release, and compares the whole request record and every tag. A changed first byte is always in a whole record, so its tag is checked; I added `a_lost_relay_counts_if_it_first_planted_a_record`. Its refusal of half a record is stricter than it need be.
- **A shared session that is given up** is cleared only after the same release and tags. Its first request inherits the count of free sessions.
- **A POST is sent once.** Every free ending needs a repeatable request, and only repeatable requests are shared or looked up. The stage is `Sent` before the first byte leaves.
- **The lookup** starts after `check_sending`. Chain, name, pins and ALPN are checked before the request leaves, and each connection serves the request that it was checked for.
- **Addresses.** A native client filters the addresses that it then dials, so a name can't change in between. IPv4 written as IPv6, NAT64 and a browser's numeric forms get the right scope.
- **P-384.** The scalar is uniform by rejection over 48 bytes. Each product has 544 OTs, which keeps the margin of 160. Both points are checked to be on the curve, and the circuit has the right prime.
- **The tests that changed with shared sessions** in `prove/template.rs` and `prove/modes.rs` are as strict as before, but for one: it asserts no exchanges in place of no bytes. The demo bank's counts leave out `HEAD /`, and one test checks that those are too short to hold a login.

## Left as it is

- A caller that cancels before the login and discards its signal loses that count. Python and Kotlin can't keep one. It matters only if the notary has a say in the cancelling.
- The extension starts to store its count before a guess is possible, but doesn't wait for the write. A page would have to close the tab within that time, and the notary needs round trips to learn the outcome. I read this code and didn't run it.
- The extension keeps early losses by site, so another template's login at that site may be the one that pays. That takes the borrower's consent each time.
- I skimmed the renames in the engine and in silent OT, and didn't review the WebSocket client or the framing of wire version 2.
