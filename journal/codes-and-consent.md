# Codes, consent, and evidence in place of guesses

[consent.md](consent.md) has replaced the rules on tokens below. Honest pages were measured later, and changed the rules on codes, links and dates; see [references.md](references.md).

[A review](reviews/misleading-proofs.md) left several ways open to mislead a lender or leak a login. For each, the first question was who the adversary is. A rule that only version 2 of templates has can protect a lender, who chooses the version. It can't protect a borrower, since a hostile author would write version 1.

## Tokens in what a template shows

The old rule looked for tokens: words that keep changing between letters and digits. It passed UUIDs, letters only, digits only, short pieces, and anything in a memo.

| Option | Verdict |
|---|---|
| Forbid whole objects and bodies, and make the author name each leaf | No help. The author can name the token's leaf, and stored templates break |
| Hide the opaque part of a shown text | Best for honest memos, but a field's text would then have gaps, which changes the proof's format and every reader of a report. Not built |
| Evidence only: the text is part of a cookie or a token of the session | Sound, but blind to a fresh token. Kept as one part, and no review screen lifts it |
| Discount what reads as harmless, and ask the borrower about the rest | Kept |

The last is still a guess, but its errors mostly cost a question and not a login. Misses in 1,000 random tokens of each form, from the seeded test in `codes.rs`:

| Form | First rule | Final |
|---|---|---|
| UUID | 1 | 0 |
| 32 of hex, or 32 small letters | 0 | 0 |
| 20 digits | 13 | 1 |
| 26 of Base32 | 9 | 9 |
| 22 of Base62 in a memo | 1 | 1 |
| 20 of Base62, in groups of four | 7 | 7 |
| 20 of Base62, cut into 7, 5 and 8 | 203 | 13 |
| 24 letters of both cases | 13 | 13 |
| 20 small letters | 17 | 17 |
| 24 small letters, in groups of four | 85 | 85 |

I had judged each piece by itself, and a fifth of the cut tokens then had one piece that read as a word. Now a run that is mostly unexplained counts whole. The digits slipped through as LEIs, whose checksum one number in 97 meets. A page of one repeated letter was refused, which showed that masked card numbers would be too. I have no corpus of real pages, so the rate of needless questions is unmeasured. A memo with a reference of 20 digits gets one.

One exception is deliberate. A UUID or a number under a key such as `id` passes, because stored templates show such identifiers and would all stop. The key is the bank's word and not the author's, but a bank that calls a token `id` is not covered.

## A typed token and a hostile host

The template's `login` and its signature are the author's own, so they prove little. Asking for `--allow` always would break the documented command. So the rule uses what there is: the borrower's requests and `--allow` flags, then `login`, which stops a template that shows one bank and sends to another, and a token's own `aud`. I left `iss` out, since it often names a provider of logins. An opaque token and a template that lies throughout still get through.

## Masked links

The borrower is the adversary and the link is hidden, so a check in the prover protects nobody. The relation now runs an automaton over the link. It first applied only to version 2, to keep stored proofs verifying; format 4 let it cover version 1 too. A narrower default alphabet would have been simpler, but can't refuse `0000`, and refuses `C-10042`.

No automaton knows that `unknown` is a placeholder. So version 2 asks for positive evidence, five digits, or else the author's word. Version 1 can't, since honest banks have a customer `7`.

## The rest

- **Unreadable dates** are refused. The earlier worry was that an honest bank's lender would be left with `"max_age": "any"`. A key that ignores only the unreadable header keeps the limit on the proof's age. Reading more spellings was no answer: `05-12-2026` reads two ways.
- **Uploads.** `Content-Disposition: inline; filename=…` looked like evidence, but some frameworks add it to their own JSON. Nothing else in a response tells, so version 2 asks the author.
- **Drafts** use the evidence in the request: a path's word that a cookie or the token also has is undecided. Making every word and short value undecided would leave no draft of a plain request usable. A name that only the path has still stays.
- **Twin issuers.** The path builder reports only its most specific error, and ranks an expired certificate above a revoked one. So one search that refuses every path could be masked by a third, expired twin. The verifier lists the paths, and checks each alone.
- **Plain text in a shared session.** A first byte of `[` now counts only if a field reads that page as JSON. Refusing every page that isn't labelled JSON would have cost those banks a second session.
