# How much of a cookie is veiled

**The problem.** [The veil](veiled-secrets.md) left out every cookie that read as words, since veiling those
[refused 25 of 50 honest cases](reviews/veiled-secrets.md). A template could then guess such a login letter by letter, and
7 of 500 random cookies in Base64 read as words. No form tells `zebra-horse` the login from `checking-joint` the setting.

| Option | Verdict |
|---|---|
| Veil every cookie | No borrower with `currency=USD` can prove a currency |
| Let the template say which cookie is the login | The template is the attacker |
| Ask the borrower | They don't know |
| A better test for words | Each version has missed some tokens |
| **Make a miss cost little** | Chosen, in two ways |

**Some value is the login.** So the one most like it is veiled whole, whatever its form: the longest random one, or else
the longest. A bank's only cookie is safe even if it is `swordfish`.

**Words are veiled one by one.** Of any other wordy cookie, only the words that the template spells out are uncovered.
`/accounts/{id}` still fits, and no single letter can be tested. A token that passes for words by chance has "words" that
nobody can guess. A word with two digits is never uncovered, so a list of PINs in the template finds nothing. An earlier
review turned this down because of tokens in groups of four, but those are codes, and stay veiled whole.

That deleted the parser of addresses in cookies, and the exception for secrets that a template spells.

## What has no fix

- If a template that holds `checking` is to be proved by a borrower with that cookie, then it confirms that word. So it
  does for a wordy login beside a more random cookie, and a template has room for thousands of words. See
  `known_issue_a_template_can_guess_a_whole_word_of_a_cookie_beside_a_random_one`.
- A bank that echoes a template's guess has put the secret in the page if the guess is right. Not marking it would
  uncover true copies too. That needs all of the secret, or 12 characters in a row.
- A link's pattern tells a secret's form: its label, marks and kinds of character. Links such as `cus_…` need that.
- A report of a mismatch says which part of the layout is untrue, and so confirms texts of markup that are no secrets.
  That is what a report is for, and it leaves only with consent.
