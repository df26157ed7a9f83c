# A pasted payment was made again, and a GET could pay unasked

**Found by** a model that tested the command against a bank that counts payments. Both were known issues without a test.

**How it showed.** A pasted POST was sent again with no question, and with `--allow renewals` it passed the bank's guard against replays. `--allow reads` sent `GET /pay?to=stranger&amount=900`, and a pasted `?_method=POST` went out again. An extension even sent that GET to see whether the borrower was logged in.

**Cause.** The rules for sending took "the borrower made it" for "the borrower wants it made again", and a word that names no request covered all of them.

**Fix.** `requests/src/approval.rs` lists what needs approval by name. The command asks at a terminal, and the flow treats a GET that names an action as a POST. Its consent warns of addresses with arguments, `visit` and a token's page among them, and no longer says that the marketplace "can't move your money".

A `visit` address with arguments is never probed, and is opened once, on the borrower's word.

**Tried and dropped.** Ending `reads` altogether would have broken every program written from the npm README. Refusing any constant in a query broke the example's own `?view=all`, and gained nothing, since a path can say as much as one word. So `/close-account` still passes under `reads`, which `known_issue_allowing_reads_covers_a_path_that_acts_without_arguments` shows. An own key such as `confirm=1` still passes like `page=1` once its body has been shown and approved.

**Tests.** `crates/cli/tests/prove/approval.rs`, the last six of `crates/requests/tests/sending.rs`, and three in `crates/flow/src/tests/posts.rs`.

**Since then.** [Every such GET needs its name](allowing-reads-sent-gets-that-act.md), and one test has replaced those of spellings.
