# `unknown` or `c-0000000000` linked two people

**Found by** models that tested the known issues and the first fix.

**How it showed.** With a login for each request, Eve's name was valid with a friend's balance. In stored proofs of format 5, so it was for `99999999`.

**Cause.** The check compared all letters and digits with the first, so a prefix or a word passed. Format 5 has no check.

**Fix.** Digits are also compared among themselves. The link of requests with different logins needs a digit other than 0, unless it is a long code of one length or is declared `unique`. That needs no list of words. A proof of format 5 is only genuine if its requests have different logins. With one login, which the proof establishes, the link pairs nobody.

**Its regression.** The new rule for digits first bound every link, and refused the honest customer `c-0000000000` of two earlier cases, whose pages have one login. It now binds only different logins too.

**What has no fix.** A bank may give two people a value that could be one customer's, such as `12345678`. The pages are then those of an honest customer, byte for byte.

**Tests.** `no_word_and_no_placeholder_with_a_prefix_links_two_requests`, `a_link_needs_no_digit_if_it_is_a_code_or_is_declared_unique` and `a_proof_of_format_5_that_links_two_logins_is_only_genuine`.

**Cost.** 14 more committed bits for each byte of the link's slot. A template that links by a user's name needs `unique`.
