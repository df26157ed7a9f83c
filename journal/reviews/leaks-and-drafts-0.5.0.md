# Review of consent and of drafts, for 0.5.0

A model that wrote neither part ran the real command against its own banks: some twenty greedy templates, seven requests shaped like a browser's to a Django page and a GraphQL API, and the templates' guide from a draft to a third customer's proof. The packages and the extension were not run. They share the library's check.

## Leaks, all fixed

| A template could, with no question asked | Cause | Now |
|---|---|---|
| Read 20 of a page token's 24 characters with fields of one byte, in version 1 | A letter is a name and a digit a number | A range or a `body` always needs consent |
| Read 12 of them with required fields such as `a[href*=q][title=x]`, each labelled `}q{` | A link that fails the second test still shows the first. The label passed for a pattern | With a test of a part of a value, every disclosed tested value needs consent |
| See which of its guesses a `!=` skipped | The template had the word, and it can have all of them | The same, for `shows_skipped` |
| Read a whole header, such as a PIN or a short `Set-Cookie`, by deciding `"any"` for its members | Headers were searched only for codes and long secrets | A header needs consent unless the decisions fix its text |
| Put a bound on a numeric login | Only comparisons counted as tests | It is refused |

Two of these have one cause: "the lender knows this word already" was read from a text that the lender writes.

## Honest borrowers, all fixed

- **An author who followed the guide signed a template that nobody could prove.** The page's logout link held the session, the draft wrote `/out?s={text}`, and that counted as a test of the login. A pattern may now pass over a login. Our first fix let `76df-{text}` confirm a group of a login with dashes, so a secret that lies partly in a disclosed stretch is refused.
- **The advised `--agree DIGEST` never worked for a page with a fresh token,** and sent a POST again. `prove` now sets such a proof aside as `FILE.unagreed`. Keeping the capture unasked was the other option, but that holds the login.
- A refusal named one sent value, so each further one cost a fetch. It now names all, and one in a shown body is refused before the POST leaves.
- A sum whose rows were all on the second page "matched nothing". The paging is now named first.

## What held

No text of one customer reached a draft in ten trials with planted keys, members, tags, attributes and rows, against a new draft, an undecided one and a decided one. The deferred `unmet` named the paging for a flag, a count, a cursor, a `Link` and a counting header.

## Left open

- `template try` doesn't notice that a *selector* compares a value with the login. The first `prove` does.
- A POST whose *page* or path has a sent secret is lost without `--keep`, since no proof may exist. Every local failure after a POST advises a new login, even if no session was lost.
- The native packages keep no capture, so on a page with a fresh token only `will_review` works, and no digest does.
- A form of `name` admits a passphrase of words, and a JSON neighbour's list of values tells which one it has by the length.
- A test with `=` or of a class, on an element that is passed over, is judged by the template's words. It confirms a guess only if a required match has the same word.
- Where a page may fit several patterns, a wrong guess at a whole short login isn't refused, though the borrower is asked about the patterns.
