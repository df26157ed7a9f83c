# A row with a further tag can't be taken (open)

**How it shows.** A customer whose only fitting row has a badge, or `<None/>` where the samples had a date, is refused.

**Cause.** A shape's row has exactly its tags, and `{any}` holds none.

**Why it stays.** A mark for free markup needs a count of open elements in the reader, and a badge may well say "closed". A draft notes each such row among its samples.

**Test.** A free cell may now have a badge. `known_issue_a_badge_beside_a_held_text_is_refused` shows what is left.
