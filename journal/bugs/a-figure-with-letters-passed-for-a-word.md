# `--allow reads` sent a figure that had letters

**Found by** a model that tested the approval of requests.

**How it showed.** `GET /pay/900USD?to=stranger` was sent unasked.

**Cause.** A segment of the path counted as an argument only if it looked like a number. The keys of a query, cookies and headers weren't looked at.

**Fix.** Everything is an argument but for what is known to say only what is to be read: letters, a hole, a date, or a version such as `v2`. That holds for segments, for the key beside a hole, and for the values of cookies and headers, unless a browser writes the header or the borrower has sent it.

**Cost.** With only typed values, a path such as `/psd2/accounts` or a header such as `X-Api-Version: 2` needs the request's name. The flow lists such an address on its consent.

**Tests.** `allowing_reads_covers_no_argument_of_the_templates_own` and `allowing_reads_covers_no_figure_in_a_header_unless_the_borrower_sent_it`.

**What remains.** Words alone can act, and a bank may read a date or a hole as an amount. Dropping dates from `reads` would give a program a new name to allow each day, so we kept them.

**Since then.** [Every such GET needs its name](allowing-reads-sent-gets-that-act.md), and one test has replaced those of spellings.
