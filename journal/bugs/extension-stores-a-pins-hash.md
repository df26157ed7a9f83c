# The extension's storage could confirm a guess at a PIN

**Fixed** for every value: the disk has 4 bits, and the rest of the hash stays in memory. See [Declared secrets](../declared-secrets.md), and
"the count of a PIN's hash is kept at every site, and can't confirm a guess" in `web/test/hostile.test.ts`. The rest is what we tried before.

**Found by** a model that tested the extension.

**How it showed.** After a plain proof with `Authorization: Basic`, it tried all PINs of six digits against the closed profile's files, and only the right one fitted.

**Cause.** A login's count of lost sessions is stored before each session, under 32 bits of a hash of each of its values. That is enough to single out one of a billion
guesses. The row is deleted afterwards, but stays in the database's log.

**Fix.** For a value under 22 characters, or a name and password in Base64, the key has only 4 bits of its hash. Counts that 0.3.0 stored are still read.

**What our first fix got wrong.** It put the value's host and name into the key too. A model that tested it lost a PIN's one session twice, through two templates
for two of the bank's hosts. The test now asks again in another header, and was seen to fail with that key.

**And our second.** With no place in the key, all banks shared 16 counts. The next tester showed that one bank's failures could then lock the borrower out of another, through two short
cookies that never change. The key now has the bank's site. The test checks the stored key, since the test bank has only one site, and so did the tester's. The next tester had two: they no longer lock each other out, but one PIN that goes to both
loses a session at each. We kept that, since templates rarely send one login to two sites.

**What we rejected.**

| Key | Why not |
|---|---|
| The place alone | A short value that changes with each login, such as a time, would keep the old login's count, and lock its borrower out for a day |
| 4 bits for every value | Any borrower who logs in afresh could then get the old count |
| A hash with a secret that stays in memory | A restart of the browser would clear every count |

**What is left.** A long password, or the hash of a PIN, looks like a token, and its key still confirms a guess. Nothing in its bytes tells the two apart.

**Test.** "the count of a PIN is kept, and can't confirm a guess" and its twin for Base64, in `web/test/hostile.test.ts`. Both were seen to fail before the fix.
The one for a PIN's hash is expected to fail.

**Cost.** The files still rule out 15 guesses in 16. Once in 16 times, a new short value gets the count of an old one that has lost a session that day at the same site. A cookie that never changes keeps its count even after a fresh login, as it did in 0.3.0.
