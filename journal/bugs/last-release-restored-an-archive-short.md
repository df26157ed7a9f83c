# Release 0.6.0 restored a newer archive short, and didn't say so

**Found by** a model that reviewed the archive.

**How it showed.** An archiver stopped just after the log had passed a segment's end. `replica --fetch` of 0.6.0 then gave a copy without the last piece's entries, and called it whole.

**Cause.** A running archiver lets a piece cross a segment's end while it stores that segment. 0.6.0 takes the name of such a piece for junk, and junk for harmless.

**Fix.** An empty piece follows each piece that crosses. 0.6.0 reads that one, finds that entries before it are missing, and says that the copy is cut short. An archiver that finds none after a crash adds it.

**What we didn't take.** 0.6.0 can restore those entries only from the stored segment, and waiting for that puts the archive 8 s behind on 10 Mbit/s. A new version in `archive.toml` would stop it only where no piece can be read, since it looks at the label only then.

**Cost.** One more object of about 2 KB for each segment.

**Test.** `an_earlier_release_sees_that_an_archive_goes_on_past_a_segments_end`. We also gave its two archives to the real 0.6.0, which said `cut_short` with the empty piece and not without it.
