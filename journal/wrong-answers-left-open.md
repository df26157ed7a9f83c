# Wrong answers that templates and readers leave open

We went through the known wrong answers about pages once more. [Two now fail closed, and a draft asks about a third](bugs/only-a-draft-guarded-a-claim.md). This is why the others don't. The arguments are from reading the code, and no fix of these was built.

## No verifier can tell

In each of these, the false case and an honest one have the same bytes.

| Wrong answer | The honest twin | Test |
|---|---|---|
| One login switches to another customer between two pages | One customer's two pages | `known_issue_one_login_that_switches_to_another_customer_pairs_their_pages` |
| A written template overstates the size of a page | A customer whose whole list has as many rows as the bank's page. Only a second customer tells them apart, and a verifier has one | `known_issue_a_written_template_can_overstate_the_size_of_a_page` |
| [A page was sent unasked](bugs/a-page-sent-unasked.md), under `--url` | The same page, as an answer | `known_issue_a_page_that_was_sent_unasked_is_valid_by_its_url` |

A key for the page's size would only repeat `fewer_than`, which is its author's word already. Requiring one would take the verdict from every stored limit, and stop no mistake.

## A fix needs new readers

The telling bytes are hidden, and a format's readers can't change while its proofs must open. So these wait for the next format.

| Wrong answer | What the readers would check | Why nothing cheaper will do |
|---|---|---|
| A total in words that nobody named passes for an account | That a picked amount isn't the sum of two or more others | The prover could refuse such a row, but a changed one wouldn't, and a borrower with 3,000, 3,000 and 6,000 would get no proof. Barring the first and last rows refuses most borrowers |
| A placeholder such as `c-9999-9999` pairs two logins under `unique` | The rule against one repeated digit | The verifier could doubt each pattern that fits a placeholder, but so does nearly every pattern of digits |
| A cache defies `no-store`, and says so in a header of its own | That the head has only known headers | Every borrower would be `changed` at each new proxy |

## The rest

- **A padded request can be cut in its head.** Refusing two records would refuse every honest login of over 16 KB, and a verifier sees only a hidden value's length. It needs a changed prover and a server that breaks HTTP. A limit on each hole's length in the template would narrow it, and is untried.
- **Proofs of 0.3.0.** Those that hide a part of a page, or have a template, are only genuine by default. Another receipt for the same entry changes neither the page nor its date.
- **A hidden list's count is read on its first page only.** A list of all has later pages only by a proved cursor, so no row can shift between them. A later page with another count can only tell of a change within the minute.
- **`Cache-Control` has two parsers,** which differ on `no-store, must-understand, max-age=600`. Both belong to frozen readers. The verifier adds those 600 s to the page's age in every format, so a cache that obeys them gives no wrong answer.
- **"A browser's own header" has three lists.** A whole list now takes no optional cookie, so no login can hide behind a hole in `Accept-Language`.
- **A trial doesn't compare its pages' dates,** so `template try` can pass what `prove` refuses. A draft reuses pages that it fetched before its questions, so the same check there would refuse sound drafts. `known_issue_a_trial_passes_pages_whose_dates_no_proof_may_have` shows it.
- **Tables and hidden lists have two verifiers.** One reads rows in the clear, and the other is a compiled relation that stored proofs fix. They share the rule on a borrower's choices, and a draft's tests of an end.
