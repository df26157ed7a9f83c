# A heading of JSON stood in a key that a field reads

**Found by** a model that tested [the earlier fix](a-draft-guessed-rows-and-payments.md).

**How it showed.** A loan under the heading "Loans" was valid as savings, and the draft had asked nothing. The heading stood where rows have their id or their shown name, or was a key of a map.

**Cause.** The search for the bank's words passed over every key that a field reads, and never saw a map's keys.

**Fix.** It passes over only amounts and dates, and a map's key is one of its item's texts.

**Cost.** An id that some rows share, such as a position or their owner's, now raises the question too.

**Test.** `a_heading_is_doubted_in_a_key_that_a_field_reads_and_as_the_key_of_a_map`.
