# A template could read the login in pieces, or test it

**Found by** two models that tested templates. One cut a cookie that the page repeated into four shown ids, named out of
order, and read all of it in a valid proof. The other tested the cookie's start by a held header and by a word to skip.

**Cause.** The prover searched what a proof had taken from the page, and not the text that it was taken from. Each
earlier fix had added one more kind of output to that search.

**Fix.** [The veil](../veiled-secrets.md) marks secrets before the page is read, and already stopped both cases. Reading it
against the rule "nothing that leaves the borrower depends on a page's copy of a secret" showed more ways through:

| Way | Now |
|---|---|
| The login is short, reads as words, or lies in a cookie's path, and so had no veil | [Every cookie gets a cover](../covers-for-cookies.md), and the one most like a login gets a whole one |
| Tags or JSON's strings cut the login into pieces | The search also reads the page without its tags, and a whole secret counts across them |
| A hidden id takes one piece, the next request sends it, and a shown hole or the bank's echo discloses it | An id or a cursor covers all of a secret or none, and fills no shown hole with it |
| Only the second request sends the login, so the first page was read with no veil | The veil starts from all of the login |
| Two holes hold one login, so each page seemed to have it unasked | A page has it unasked only if its request has no hole with that value |
| A constant in a list without rows spells a guess. The search of constants refused a right one | Constants are no longer searched for secrets. None can have met one |

**Wrong guess.** We let pieces of 12 characters count across tags too. The older property test then found a token whose
first character was the last of the element before it, so that where the mark began depended on the secret.

**Test.** `two_logins_of_equal_length_fare_alike_under_generated_templates` in
`crates/proof/src/tests/shaped/secrecy.rs` writes 600 templates that know one of two logins, of nine forms. It also
counts how many tell the two apart once the veil is lifted, so that it can't pass by missing its aim. Six expected
failures in `guesses.rs` are now plain tests.

**Cost.** Pages with tags are searched once more. A shown id is refused if it equals a random cookie of 8 to 15
characters, where consent used to do. So is a word of a long cookie that the page repeats whole, if it is shown, or if it
could be a heading that the template seeks. The error names the `--show-credential` that lifts each. No format changes.
