# A yes to a read sent a payment

**Found by** a model that tested the question that `prove` asks at a terminal.

**How it showed.** The question showed only the borrower's own `POST /api op=list`, and their yes sent `op=pay&to=stranger`: as the list's later page, or as a second request under `--allow repeats`. A header such as `X-Amz-Target: Bank.CloseAccount` didn't change the question either.

**Cause.** A yes adds a name, and a name has no body. `unapproved` and `check_sending` each spent it, on different requests. `continues` compared only addresses, and the question had no headers.

**Fix.** Both ask `Rules::vouchers` which requests nothing vouches for, and `unapproved` lists each of them. A later page shares the first's name only if its body differs in one number or the cursor, and is shown even then. A request that the borrower didn't make is shown with its headers and its own warning.

**Tests.** The last three of `crates/requests/tests/sending.rs`.
