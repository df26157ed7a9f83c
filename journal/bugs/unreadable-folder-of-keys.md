# A replica took an unreadable folder of keys for one without roster keys

**Found by** a model that read the code.

**How it showed.** It was not seen on real processes. The replica would start with its old key alone, and advise enrolling a new one.

**Cause.** `Keyring::load` dropped the errors of listing the folder.

**Fix.** It fails with that error.

**Cost.** None.

**Tests.** `a_folder_of_keys_that_cannot_be_listed_is_an_error`.
