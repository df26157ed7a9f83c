# A short token, or the answer to a guess, can leave with a proof (open)

**Found by** models that reviewed what templates disclose. The borrower sees the selectors and the preview, and nothing else stops these.

| How it shows | Why it stays | Test |
|---|---|---|
| A token under 16 characters that was never sent, and has an innocent key, is shown | A payment's reference or a postcode is the same bytes, in the same place. Asking about each would refuse most honest pages, and teach borrowers to consent | `known_issue_a_short_token_is_shown` |
| So is a token that the page cuts into pieces under 8 characters | Each piece is such a text. Joining all shown texts would make a code of any few references | `known_issue_a_token_in_small_pieces_is_shown` |
| A field learns whether a hidden value is a guess, or starts with one | `@.number=='0042'` and `@.type=='CHECKING'` are the same question, and the second is what templates are for | `known_issue_a_field_tests_a_guess_about_a_hidden_value` |

We considered refusing any test of a value that holds a known credential, and didn't build it. `a[href*=account]` tests the link to log out too, and a pattern tests the text around each token, so honest templates would be refused. It also wouldn't cover a value that the prover doesn't know for a secret. A template has at most 64 fields, which bounds the guesses.
