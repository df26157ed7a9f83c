# One check of what a proof discloses

## The problem

Release 0.4.0 had three checks, each with its own reach: a search for credentials that ranked a request's values by their names, a search for codes that ran only under a template, and a rule on shown holes that ran before sending. Models found ten leaks between them. The worst read 21 of a login's 24 characters with 62 optional fields, each `[value*="X"]`: no check looked at what was *tested*, and no single disclosed stretch held the login.

## The rule

A proof never shows or tests a sent secret. Anything else that may surprise the borrower is an item, and each item needs consent to its very text. Names say nothing, so the lists of words went, with the search for what a page calls a token (`tokens.rs`) and the rule on fragments.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| Which sent values are secrets, without names? | All of them: a cookie `state=open` then refuses a page that says "open", with no remedy in the extension. Only long ones: `password=hunter22` leaks | Two tiers, by place and length. A short value that turns up needs consent |
| A test of a value that holds a secret | Refuse only if a byte is disclosed: failing tests then still leak a bit each | Refuse whatever the outcome. This reverses [an earlier decision](bugs/short-token-or-guess-leaves.md), and its cost stands: `a[href*=account]` is refused on a page whose logout link has the session. A link is exempt, since pages put a customer's id in many attributes |
| What consent names | A field, as before: it then covers whatever the next fetch has there | The text, or a digest of the list. A terminal asks instead, and a capture avoids a second fetch |
| Who computes the items | The verifier's reading, as for `codes`: it can't tell a hidden `true` from a hidden 6000, and would ask about every amount of four digits | The prover, which has the page. So a lender's report has no items |
| Markup on the way | Every name of an attribute: each page then asks about `href` and `lang`. A list of standard names is one more list of words | Names with a hyphen or without a value, and all disclosed values. `<in-collections>` asks, and `incollections=""` doesn't |
| An ETag with a code | Ask: every static file of Apache's or S3's would then ask | Hide it. The proof of that page loses the cheap form that discloses the server's key |

## What we got wrong

- We expected the tests that succeed to be the leak. A partly disclosed word is caught without knowing of any test, by searching it with its hidden rest. The list of tested values is needed only for the tests that fail.
- Pieces of 12 characters made two UUIDs with a shared tail one secret. That is right for a login and wrong for identifiers in a URL or a body, which therefore have no pieces unless they are a template's holes.
- The first rule on markup asked about `type=hidden`, which the parser reads in every form, and about the `CR` of the lender's own example amount.

## What is left

[A review](reviews/leaks-and-drafts-0.5.0.md) found five more leaks, and narrowed the refusal of tests so that a pattern may pass over a login.

A required test confirms a guess by the proof's existence. The number of rows, the plain names of keys, and the lengths of hidden values other than flags are shown unasked. A secret that the page hands out, and that reads as a name or a number, is shown by a field of that form. Real HTML nearly always has an unusual word, so a script that proves a part of it needs `--agree` once. Only a format that walks the page in zero knowledge ends these.
