# A program that restarted forgot its lost sessions

**Found by** a model that read the promises. It was a known issue.

**How it showed.** A package counted a login's lost sessions only in memory, unless its caller stored the count. A notary could get three more guesses at each restart.

**Fix.** The native packages, and npm's in Node, keep the count in the user's state folder, under a hash of the login's values, unless one of those could be guessed.

**Test.** `a_stored_count_outlives_a_kill_and_tells_nothing_of_a_pin`, and each package's test of counts across calls.

**Set aside.** The command's own files. They count a login with no token under its host, and each token by 16 bits. On a back end with thousands of borrowers, one loss would then refuse every password at that bank, and a few hundred would mark most logins. A device's cookie would also pass its count to a fresh login, and the packages have no `--new-login`.

**A wrong first fix.** It named every login by its tokens alone. A model that tested it found that one lost session then refused all the users of one API key or device cookie.

**Still open.** A login with a guessable value is counted only in memory, since any name for it on disk would confirm a guess. So is every login in a browser's page. A token that changes at each run starts a new count, in the command too.
