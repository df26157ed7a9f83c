# Snapshots from just after `--adopt` rolled a restored log back

**Found by** the model that designed the restores.

**How it showed.** Every seat got back its folder from between `--adopt` and the first start. The log began the epoch again, without the entries confirmed since.

**Cause.** A folder that waits for an epoch entered it as soon as the epoch was known to have begun.

**Fix.** A replica notes in its host's `epochs` that its adopted folder has entered. A folder that still waits on such a host enters only beside a replica that serves. `/readyz` says to put the later folder back.

**Wrong guesses, and what was rejected.** The host's record that the epoch has begun won't do: a power cut can come between that and the folder's entry.

**Cost.** After a power cut one such folder needs `declare-gone`, and a majority of them a restore. A snapshot of whole hosts is still [a rollback of every holder](../what-no-replica-can-know.md).

**Test.** `snapshots_from_just_after_an_adoption_do_not_begin_the_epoch_again`.
