# A repeated id counted the same money twice

**Found by** a model that tested the verifier.

**How it showed.** A page had one table for desktops and again for phones. `#accounts >> css:td.sum` gave twice the total.

**Cause.** From format 3 on, only the number of final matches was judged.

**Fix.** An id must be there once in every format. With `all` or `sum`, so must an id that holds the matches in `css:`. `[id=…]` says that several are meant.

**Tests.** `a_repeated_id_counts_no_money_twice`.

**A remnant.** A later model showed that `css:script#state >> …` still counted a repeated script twice, since only an id before the last part of the CSS was checked. The last part is now checked too if JSON follows. `json_whose_id_is_there_twice_is_not_counted_twice` was seen to fail.
