# Drafts that fail closed, and templates that can't take a login

This replaces the drafting of 0.2.0, and the link by credential in [templates.md](templates.md).

## The problem

`template new` sorted a request's values by lists of words and by how personal they looked. A model's review fed it ordinary requests. It made holes of a currency cookie, a page size, a month, a word of the path and a GraphQL extension, so a borrower with 312.40 proved 5,000. It also kept a password and a token as constants. The rules on where a login may go lived in the extension alone, so the command sent a bank's token to a lender's host and made a transfer.

## What a draft decides

[A later decision](drafts-keep-nothing-unasked.md) replaces this section.

A value can be wrong as a hole and wrong as a constant, so neither is a safe default.

| Option | Verdict |
|---|---|
| Longer lists | Each of the review's nine drafts failed on another word |
| Everything but the login is a constant | Sound for the lender, but publishes the author's password |
| Everything but the login is undecided | Safe, but `/api/accounts` would need two decisions, and authors would approve without reading |
| Constants only for what is too short or too plain to be a secret; the rest undecided | Chosen |
| With two logins, what differs is a hole | Rejected: two pasted requests also differ in their timestamp, and in which account was open. What is equal becomes a constant, and what differs stays undecided |

We deleted the list of 24 words that "choose", the list of bot filters' cookies, the test for personal-looking values, and the rule that dropped cookies beyond six. The lists of analytics cookies and tracing headers stay, because leaving a value out can only make a request fail.

Of the review's nine drafts, three now come out ready with only the login as a hole, and six have one to three undecided values. The price is that a bot filter's cookie, which 0.2.0 placed by its name, now needs a decision. `template try` supplies the evidence, by leaving out one cookie at a time. It leaves a needless one out for good, since of a cookie and a token that each suffice, each would otherwise look needless.

## Where new rules live

A proof holds its template, and the verifier parses it. Had `link_by_login` been a rule of the parser, a stored proof that links by a cookie would have become a damaged file. So rules that are newer than a template are in `check_rules`, which authors, provers and the lender's policy call, and `--inspect` doesn't.

## The equals sign

nginx's manual matches a cookie with `mode=([^;]+)` on the whole header, which also matches inside another cookie's hidden value. Banning `=` would refuse every padded Base64 session. A new shape in the zero-knowledge part could allow it at the end only. Showing the padding does the same with no new shape, and tells the lender no more than the length did.

The alphabet is part of what is proved, so sessions of 0.2.0 must be read with the old one. That leaves old templates open to a borrower who runs an old prover. A template with `content_type` never gets the old alphabet, and every draft with a JSON or HTML field has that key.

## The type of a response

Requiring a JSON type of every JSON selector would refuse banks that label JSON as `text/plain`, which 0.2.0 read. The attack needs the borrower to choose the document, so the implied type binds only where the URL or the body has a hole. Content-Disposition was hidden, since it may hold a name. The prover now shows its first word.

## Where a value may go

The extension sees real requests, so it can demand that each value was seen going to the same place. The command often has only `--var`, and nothing says whose token that is. Exact hosts would refuse `www.` with `api.`, and "the last two labels" would join `bank.co.uk` with `lender.co.uk`, so the client uses the Public Suffix List. Our first idea was to trust the first request's site, but the lender writes the order. With several sites, the borrower names every host.

`repeatable` is the lender's own word, so it can't permit a POST. Refusing every POST that wasn't pasted would stop all GraphQL templates under `--var`. A body that is only a GraphQL query, sent to `/graphql`, is allowed by its form.

## Not solved

- A template with one host gets a typed token, whoever owns the host.
- A GET that changes something is sent.
- A fresh token with an innocent name, which a field selects by itself, can't be told from an account's identifier. Inside a shown object or body, a token that looks like a UUID passes too.
- A word of the path that is the author's user name stays in the draft.
