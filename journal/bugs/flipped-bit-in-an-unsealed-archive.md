# One flipped bit still left nothing to restore of an archive that 0.6.0 wrote

**Found by** a model that tested the fixes to the archive.

**How it showed.** Such an archive has no seals. With a bit changed in the first piece after its segments, a restore gave an empty log.

**Cause.** That piece's entries are all that joins the segments to a signed hash.

**Fix.** If nothing else is left of a history, the reader looks for the bit. It narrows the place down by what parses and by the hash in the piece's name, and at worst tries each bit of each entry along that entry's audit path. The mended piece must then pass its checksum and signatures like any other. The store isn't changed.

**Wrong guess.** We had estimated a day for a piece of 10 MB, since each try would hash all of it. Along an audit path a try takes about 20 small hashes, whatever the size. We haven't timed a piece that large.

**Still open.** A piece that is lost, or has more damage, [has no fix](../losses-beside-an-archive.md#the-first-piece-of-an-archive-of-060-is-lost).

**Test.** `an_archive_without_seals_restores_whole_whichever_part_of_its_first_piece_has_a_flipped_bit`.

A model that tested this found one gap in 310 random flips: a bit that made the segments' hash unreadable ended the search before the head was tried. The head is now always tried, and the same test has that bit.
