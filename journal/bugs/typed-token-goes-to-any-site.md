# A typed token went to the template's site, and any GET was sent

**Found by** models that reviewed 0.3.0.

**How it showed.** A lender's template that names only the lender's own host gets the token of `--var`. A GET that moves money is sent like any other.

**Cause.** With typed values, the template is the only source of the bank's name. An honest template and a thief's differ only in a host, and a harmless GET and a harmful one only in a path.

**Fix.** Only the borrower's word counts. A typed value goes to a site that they named, by `--allow HOST` or by pasting
a request. A request that carries a value is sent if they made it or allowed it, and the refusal prints each URL with its
query. `--allow reads` permits every GET, and moves no value. The extension passes it, since it runs only templates that
the marketplace signed, and most banks' pages don't make every request that a template needs.

**What failed.** Our first fix weighed evidence: the template's `login`, and a token's audience. A thief writes `login`
too, an opaque token has no audience, and an audience may be an identity provider where the thief is a tenant. Both are
gone. We had also feared that borrowers would copy the flag from the lender. Some will, but they then type a host that
isn't their bank's, where before they saw none.

A model that tested the fix found that a saved cookie of the thief's site, such as `_ga` in a browser's export, still named
that site. Such a cookie now vouches only for itself (`a_saved_cookie_of_a_site_lets_nothing_else_go_there`, seen to fail
before).

**Cost.** Every use of `--var`, and of the packages' values, needs two more flags. A pasted request needs one if the
template has others.

**What has no fix.** Under `reads`, a bank that acts on a plain GET still does so. Its request has the form of any other.

**Test.** `a_typed_token_goes_only_to_a_site_that_the_borrower_has_named` and
`a_get_is_sent_only_if_the_borrower_made_it_or_allows_it` in `crates/requests/tests/sending.rs` hold the two cases that
were expected to fail before. `nothing_is_sent_until_the_borrower_has_named_the_host_and_allowed_each_request` in
`crates/cli/tests/prove/template.rs` runs the command.
