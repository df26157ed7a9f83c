# A range of a UTF-16 page was shown as UTF-8

**Found by** the fuzz target `pages`.

**How it showed.** `bytes:2-8` of three Chinese characters read "No deb".

**Cause.** Only the byte order mark named the encoding, and the proof hid it.

**Fix.** If a page starts with that mark, the prover adds `bytes:0-2` to any range. The readers are frozen, so the verifier can't require that. A changed prover can still hide the mark, but a proof of a range is only genuine.

**Test.** `a_range_of_utf16_is_read_as_that_though_its_byte_order_mark_was_not_asked_for`.

**From an odd offset,** a range still joined the halves of two characters into a third, so Chinese text could spell "No". The half at its start is now shown as U+FFFD, and the rest is read in step with the page. The test is `a_range_of_utf16_from_an_odd_offset_has_only_the_pages_own_characters`.
