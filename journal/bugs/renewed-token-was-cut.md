# A renewed token was cut at an escape, or left encoded

**Found by** a model that tested inputs after public reports.

**How it showed.** The POST was sent with `%2B` from a cookie, or with a token that ended at `\/` or `&#43;`, and was refused.

**Cause.** The token's raw bytes were taken.

**Fix.** Escapes are read as the bank's script would, and nothing is sent after an unknown one.

**Test.** `a_token_is_read_through_its_escapes_and_ends_where_its_string_does`.
