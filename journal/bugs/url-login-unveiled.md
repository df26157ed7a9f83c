# A template lifted the veil from a login in the URL

**Found by** a model that tested [the veil](template-reads-or-tests-the-login.md). Valid proofs showed the login in pieces.

| The template | Cause | Fix |
|---|---|---|
| Named a field after the hole, and had `TOKEN.pdf` echoed | A page volunteered a value unless its request had a hole that *equalled* it | The request's values, with its cursor, are searched for it in each spelling |
| Called a short login `public` | Only a public hole's codes were looked for | A random value counts if it is the likeliest login |
| Named a field after a short or public login. I found this one while fixing the others | It passed for a page's id | It is veiled, unless a page volunteers it or another random login is sent |

**What is left.** Beside a random cookie, such a value still passes for an id, and only consent guards it. Veiling it would
refuse each honest template that shows an account's id from a pasted URL:
`known_issue_a_login_in_the_url_passes_for_an_id_beside_a_random_cookie`.

**Cost.** A random id in a URL needs `--show-credential` to be shown, if no cookie or header is more like a login.

**Tests.** `an_echo_of_a_text_with_the_login_does_not_make_it_the_pages_own` and
`a_login_in_the_url_is_veiled_whatever_the_template_calls_it` in `crates/proof/src/tests/shaped/secrecy.rs`.
