# Leaks on the borrower's side that have no fix

We went through each known leak, and asked what a fix would have to do. [threats.md](../docs/spec/threats.md) states them
for users.

## In the protocol

**A cheating notary can test one guess in each session, and a right one goes uncounted.** A session with a right guess is,
message for message, an honest one, so no client can count it. Counting every session would refuse a borrower's second proof.
Only a computation that checks before it runs has no such leak, and that is another protocol. What we could do, we
[did](bugs/pin-in-a-cookie-gets-three-sessions.md): a wrong guess at anything that may be a PIN is now the last.

**Failed set-ups aren't counted.** A guess there is about that session's own randomness, which is thrown away with it. A
notary that fails s set-ups gains about log₂ s bits of a 128-bit offset, and at most six sessions of a request may fail.
Counting them against the login would change that by one bit, and would let any notary spend logins that it never met.

**A notary can name other notaries, and refuse.** A client that lists 3 of 200 notaries has no other source for the rest. It
dials only public addresses, and says nothing to one that lacks the fleet's certificate. A refusal can't be told from an
honest overload, and a place in line is a notary's word about its own clock. These cost time, and reveal nothing. Having each listed
notary sign its own address wouldn't stop the dial, since a liar can sign any address as its own. The root would have to certify
addresses, and a leased notary's isn't known to it.

**Replicas can guess a tenant's name from its tag.** All notaries must compute one tag, so a salt needs a secret that they share
and that replicas lack. They share only the log. Anything in a ticket is known to every borrower, and differs between issuers.

**A notary sees whether a page had the template's layout.** After a shared session with a page that doesn't fit, the requests
go apart, since a proxy or a stale lookup may have spoiled it. Dropping that refuses those honest borrowers, and hides
nothing: a request that needs a value of the first page can't be sent without it. Dummy sessions would need the bank to
answer requests that nobody allowed. No bound and no secret bears on the layout.

## In what a proof shows

**A login that the bank hashes, encrypts or encodes twice isn't found.** The bank may apply any function, with a key of its
own. Each encoding that we add leaves the next. Under 15 characters of a login can't be sought either, since pages have such
runs by chance, and each false find is a refusal that tells of the login.

**A token that is short, or reads as words or a number, is no code.** It has the form of an account's number or a name, which
proofs exist to show. A template shows only texts that the borrower has agreed to, one by one.

**A hidden amount shows its number of digits.** TLS doesn't hide a page's length, and a proof must hold the very ciphertext
that was attested. A template's proof hides where each value lies, which leaves only the total length.

**Formats 2 to 4 show keys, tags and parts of tested values.** Their verifier parses what is disclosed, so it must see the
structure. The fix is format 5, which needs a template.

**An old template's required test confirms a guess without consent.** No new session runs such a template, and a stored
capture is bound to the hash of its own. So nobody can ask a new question in this way, and asking consent now would only
break scripts that disclose stored captures.

## On the borrower's machine

**A POST whose page repeats a sent secret gives no proof without `--keep`.** The page isn't known until the POST has left. The
command can then write the proof, which may hold the login, or the capture, which does, or nothing. We promise that neither
reaches a disk unasked. A program gets the capture in the error, and a template that leaves the value free isn't refused.

**A marketplace's own app can read the password and the page.** It owns the process and the WebView, and no library can hide
from its host. The extension, or an app of another party, keeps them apart.

**A template's signature can't be withdrawn.** The extension hears only from the marketplace's site, and whoever has broken
into that would withhold the withdrawal. `expires` bounds the time, and a new key in the extension ends it.

**Not every copy of a secret is wiped.** The table scan's slots now are, which no test can see without reading freed memory.
JavaScript's strings can't be, nor can the copies that `serde_json` and the allocator make, so wiping the interpreter's values
would leave as many behind. The prover's time depends on the page's layout, as any parser's does.
