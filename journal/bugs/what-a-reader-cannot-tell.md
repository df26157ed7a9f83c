# What a verifier still can't tell about a page

**Found by** models that reviewed release 0.3.0. None of these is fixed.

| How it shows | Why it stays | Test |
|---|---|---|
| A fragment of HTML, or plain text, is cut where it could have ended, and the server frames it as whole. So is a page after an early `</html>` | A bank whose page ends there sends the same bytes. A template of version 2 refuses a fragment unless its author gives `fragment`, and even then it is only genuine without a Content-Length | `a_fragment_in_chunks_is_only_genuine` |
| A server sends a page before any request, and the borrower withholds the request | The records are the same as if it had been asked. Such a page can't depend on the login, and a 408 is refused | None: its proof is an honest one, byte for byte |
| An amount with a digit that is a character reference, or with a reference that has no semicolon, is read when shown and refused while hidden | [Other references](unusual-reference-in-an-amount.md) are decoded in the clear, which here would disclose a digit. We built a reading that hides the digit, and undid it because it leaked | `known_issue_a_hidden_amount_cannot_have_a_digit_that_is_a_reference` |
| A hidden amount shows its number of digits | This protocol has no fix. The notary attests the ciphertext, so a proof holds it, and AES-GCM keeps its length. If only the amount varies, as in `{"balance":9}`, that length alone gives the digits, whatever a parser inside the proof might hide. The relay, which a marketplace runs, sees the length too. Only the bank can pad | `known_issue_a_hidden_amount_shows_its_number_of_digits` |
| In HTML or nested JSON, a value that differs from a constant shows the start of an escape within the constant's length. A label under `:text-is`, an id and a key also show what matches before it | [Attributes and filters no longer show that text](failed-row-shows-an-escape.md). The rest needs an automaton for every reference, through every layer of nesting. Not built | `known_issue_a_reference_in_an_attribute_that_fails_is_disclosed`, `known_issue_a_label_that_fails_shows_what_matches_before_a_reference` |
| A notary that knows the template learns whether the first page had its fields | A later request needs that page's values, so it is sent only then | None: it is a property of the traffic |
| With two notaries, the headers in a report each rest on one | Honest fetches differ in `Date` and the like. Every field is compared, and every fetch must pass the checks of age | None: each of the report's `sessions` names its notary |
