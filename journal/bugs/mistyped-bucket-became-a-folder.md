# A backup that was meant for a bucket went to a local folder

**Found by** a model that tried the slips that users of other backup programs report.

**How it showed.** `log backup s3:/bucket/log` exited with 0, and made a folder called `s3:`.

**Cause.** Anything without `://` was a folder, which was made with its parents.

**Fix.** A first name with a colon is refused, and so is a relative path whose parent is missing, which covers `bucket/log` and `s3//bucket`. `log backup` prints a folder's absolute path. A single bare word still names a new folder.

**Test.** `a_mistyped_bucket_is_never_taken_for_a_folder`.
