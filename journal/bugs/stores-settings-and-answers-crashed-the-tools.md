# A store's settings and answers could crash or stall the tools, or leak a token

**Found by** a model that compared the product with outside stores.

**How it showed.** - An endpoint without a scheme, or a line break after a key, panicked every command.
- Junk under the names of small pieces took gigabytes of memory.
- A store without S3's call for deleting several objects made the archive look stalled for good, and one odd answer to that call panicked.
- `/readyz` repeated a store's error, which may have the session token.
- A bucket with Object Lock needs a checksum on each object.

**Cause.** The library's defaults were taken as they came.

**Fix.** Settings are checked first. An object's limit follows from its name, and large pieces are read one at a time. Deletes are single, and their failure is a warning. An error keeps only the status and the code. Objects carry a SHA-256 checksum, which no test against Object Lock has confirmed.

**Test.** `a_bucket_needs_a_name_credentials_that_were_chosen_and_settings_that_can_be_sent`, `a_store_that_is_full_or_keeps_nothing_never_passes_for_a_copy`, `an_object_that_a_store_keeps_failing_to_give_is_damage_and_is_mended`. The memory has none.
