# Review: a dishonest borrower against a lender's defaults

Model-reviewed, by a reader who wrote none of the code. I read the verifier, the JSON and HTTP readers and the template's parser. Then I ran release 0.1.0 and this one side by side on loopback, each with its own cluster, against stock CherryPy, a bank with odd pages, a server of canned responses, and Harbor.

## Found and fixed

| Fault | Seen before the fix | Now | Test |
|---|---|---|---|
| A repeated key, hidden behind more than 256 KiB | An altered prover's first member was accepted | The rest is proved at any size | `a_repeated_key_cannot_be_hidden_behind_a_long_rest` |
| Two fields with `any` in one list | Bob, with $312 in checking, got "CHECKING, at least 5,000" from two rows, with the honest prover | A mistake in the template, unless both are bounds | `a_name_and_a_balance_are_not_picked_from_one_list_apart` |
| A borrower's bound in another unit | With `--amount 123456`, $312.40 was reported as at least 30000 | Only the lender's spelling is reported | `a_bound_on_cents_is_not_reported_as_one_on_dollars` |
| Drafts made hidden holes of dates and of every cookie | `asOf={{asOf}}`, `currency={{currency}}` | Dates and named settings stay fixed | `a_draft_leaves_the_borrower_no_choice_of_day_or_currency` |
| An optional cookie that is a login, beside a link by credential | By reading | A mistake, for names that logins usually have | `no_second_login_goes_along_with_a_credential_that_links` |
| A template that makes the token `shown` | By reading: only hidden holes were credentials | The prover refuses | `a_template_cannot_have_a_login_shown` |
| `;jsessionid=` in a typed path | It was in the proof | A credential | `a_login_in_the_path_is_a_credential_without_any_cookie` |

Only the first test was run on the code before its fix. The next three and the last were reproduced with the command.

One shape must fit one relation, so a rest of more than 4 MiB is walked, which shows its punctuation. Carrying an automaton's state from one relation to the next would hide that too, but needs new cryptography. A name at the top of a list of transactions costs this, through the command, on a busy machine with many cores:

| Page | Proof | `prove` | Its CPU | Its memory | `verify` |
|---|--:|--:|--:|--:|--:|
| 1 MiB | 2.5 MB | 1.3 s | 4.5 s | 216 MB | 0.2 s |
| 4 MiB | 8.8 MB | 4.7 s | 17 s | 657 MB | 1.1 s |
| 5 MiB, walked | 9.6 MB | 7.4 s | 17 s | 309 MB | 0.8 s |
| 16 MiB, walked | 30 MB | 12 s | 56 s | 570 MB | 2.4 s |

One hidden string of 16 MiB is refused as too long. A browser will be much slower, and I didn't time it.

## What held

Every page in our set of failing inputs gave its right result through the command.

- 0.1.0 accepted each of these, and `--url` now refuses it or reads it rightly, also in a proof that 0.1.0 made: UTF-16 and ISO-2022-JP, an echoing 422, a 401, a range, another path, query, port, header or loan, `sup`, `br`, `hidden`, an inline style, `dialog`, and UTF-8 labelled Latin-1.
- A token in the query or a redirect's query, an echoed cookie or bearer token, and the whole body by default: 0.1.0 leaked each, and none leaks now.
- Bob with Carla's login got no proof from the demo's template, from one with two tokens, or from a written or a drafted GraphQL one. A proof of a lowered template is refused by the command and by npm, and npm refuses `bind: null`.
- Each rule of templates that faces a lying prover has a test with one in `crates/proof/src/tests/templates`.
- No downgrade, by reading: a proof of format 1 can hold only a statement of version 1, its digest has its own label, and notaries build only version 2. A proof of format 2 gets the new reading rules whatever its statement.

## False answers that remain

1. **A session that a notary of 0.1.0 attested** passes `--url` with a hidden repeated key: `{"balance":999999,"balance":12.5}` gave 999999. Old proofs must keep verifying, and they don't prove the rest. With the default age this ends 24 hours after the last such notary. Templates refuse them.
2. **A sandbox on another port** with a certificate for the bank's name passes if the borrower sends the bank's Host. A pin refused it, but a pin is no default.
3. **With `--url`, a hidden cookie may choose the page**: one that reorders accounts made `/accounts/0/balance` a loan's. Templates fix the cookies.
4. **A template's author can still choose badly**, by reading: a link that the server only copies from the request, one `any` field beside a fixed row, or a login or a setting under a name that our lists lack.

A token that was only in a request's body was no credential, so `--reveal body` showed it if the page echoed it. It is one now, [if it has a secret's name](../lender-defaults.md#credentials).

## Not checked

The lender's page and the extension; an altered prover through the command or npm, which call the verifier that the tests do; a forgery from a leaked ephemeral secret; a proof from last year, beyond its test; the bound on a notary's guesses; the HTML reader's code; the zero-knowledge part's algebra.
