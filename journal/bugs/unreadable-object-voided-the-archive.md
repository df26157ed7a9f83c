# An object that could not be read voided the archive, or was silently left out

**Found by** a model that tested the operator's tools.

**How it showed.** With a bad sector under one piece, or one flipped bit in SeaweedFS's own file, `--fetch` refused everything and `log backup --check` failed for good. A piece whose `stat` failed was left out of the listing, and `log recover` exited with 0.

**Cause.** Every failure but "not found" counted as the store's, and the library for buckets drops files that it can't examine.

**Fix.** A folder is read directly, around bad sectors. In a bucket, an object is damaged if it fails at the same byte three times while another is served. A refusal for lack of permission is never damage.

**Test.** `an_object_that_a_store_keeps_failing_to_give_is_damage_and_is_mended`. A folder's bad sector has no test of its own, and uses the data folder's reader.
