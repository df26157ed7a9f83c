# Wrong answers that templates and readers leave open

We went through the known wrong answers about pages once more. [Two now fail closed, and a draft asks about a third](bugs/only-a-draft-guarded-a-claim.md). This is why the others don't. The arguments are from reading the code.

## No verifier can tell

In each of these, the false case and an honest one have the same bytes.

| Wrong answer | The honest twin | Test |
|---|---|---|
| One login switches to another customer between two pages | One customer's two pages | `known_issue_one_login_that_switches_to_another_customer_pairs_their_pages` |
| [A page was sent unasked](bugs/a-page-sent-unasked.md), under `--url` | The same page, as an answer | `known_issue_a_page_that_was_sent_unasked_is_valid_by_its_url` |

A written template can overstate the size of a page too. We first rejected a key for that, and [now require one](bugs/an-unchecked-list-was-whole.md).

## A fix needs new readers

The telling bytes are hidden, and a format's readers can't change while its proofs must open. So these wait for the next format.

| Wrong answer | What the readers would check | Why nothing cheaper will do |
|---|---|---|
| A total in words that nobody named passes for an account | That a picked amount isn't the sum of two or more others | [The prover now passes over such a row](bugs/total-that-no-sample-has.md), but a changed one needn't. Barring the first and last rows refuses most borrowers |
| A cache defies `no-store`, and says so in a header of its own | That the head has only known headers | Every borrower would be `changed` at each new proxy |

## The rest

- **Proofs of 0.3.0.** Those that hide a part of a page, or have a template, are only genuine by default. Another receipt for the same entry changes neither the page nor its date.
- **A hidden list's count is read on its first page only.** A list of all has later pages only by a proved cursor, so no row can shift between them. A later page with another count can only tell of a change within the minute.
- **`Cache-Control` has two parsers,** which differ on `no-store, must-understand, max-age=600`. Both belong to frozen readers. The verifier adds those 600 s to the page's age in every format, so a cache that obeys them gives no wrong answer.
- **"A browser's own header" has three lists.** A whole list now takes no optional cookie, so no login can hide behind a hole in `Accept-Language`.
- **Tables and hidden lists have two verifiers.** One reads rows in the clear, and the other is a compiled relation that stored proofs fix. [They now share their checks](bugs/an-unchecked-list-was-whole.md), but for that count.
- **"One login" has three definitions,** and none counts optional cookies. Each page must still have the link, and one that is no placeholder pairs two people only if the bank gives both that id. Asking for `unique` beside an optional cookie [was tried and undone](bugs/optional-cookie-was-a-second-login.md).
- **A ticket key that was stolen, a revoked certificate, and clocks that share an error** leave a proof with the bytes of an honest one. The news that would tell them apart comes from outside it: [the first two](verdicts-without-a-fix.md#no-fix) from the bank and its authority, and the third from a clock that is right.
- **An open template's limit misses `USD 50000`,** or a debt in a script. Its readers are frozen, and its proofs are only genuine unless the lender gives the flag.
