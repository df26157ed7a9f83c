# An epoch's file that was adopted twice rolled the log back

**Found by** [the review of epochs](../reviews/epochs.md).

**Cause.** Only a host's memory refused a second adoption. A new host has none, and nor has one whose key folder is read-only.

**Fix.** The record names a nonce of each folder that may adopt it. [restores.md](../restores.md) has the options.

**Test.** `an_epochs_file_works_once_even_on_hosts_that_remember_nothing`, whose first restore is the honest twin.
