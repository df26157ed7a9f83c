# Damage to an old part of an archive went unnoticed

**Found by** a model that reviewed the archive.

**How it showed.** By reading: the monitor read each object once, and the archiver one segment at random in five minutes.

**Cause.** Neither had a schedule.

**Fix.** Both read every piece and a share of the segments every five minutes, by turns that cover all segments within a day. [The loss of the newest piece](newest-piece-vanished-unnoticed.md) was fixed later.

**Test.** `a_reader_finds_later_damage_and_an_archiver_gives_old_segments_their_seals`, `every_segment_has_its_turn_within_a_day_while_the_log_grows`.
