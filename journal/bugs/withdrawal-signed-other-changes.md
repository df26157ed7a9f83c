# A withdrawal signed a file's other changes anew

- **Found by:** a model that tested a lender's work.
- **Showed as:** Withdrawing one change made valid the others of a file that was forged or whose key was dropped. Two withdrawals at once each restored the other's change. A file with a server's key allowed none, and other requests got 503 meanwhile.
- **Cause:** `Folder::withdraw` signed the other changes into files of their own, with no check and no lock.
- **Fix:** A withdrawal signs nothing. The file notes it in an unsigned list, which can only refuse more. The folder is locked for each change and each reading, and a file whose signature fails isn't listed as accepted. Checking and signing anew was rejected: the online key can't sign what the author did, and the author's signature would outlive a dropped key.
- **Test:** `withdrawals_sign_nothing_and_do_not_undo_each_other`.
- **Cost:** Release 0.6.0 refuses a file with that list. Windows can't lock a folder.
