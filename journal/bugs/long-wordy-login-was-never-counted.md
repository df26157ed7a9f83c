# A long login of words was never counted

**Found by** a model that tested the clients.

**How it showed.** With a cookie of over 80 characters that had a PIN in it, every run got a new session.

**Cause.** It was neither a token nor guessable, and only those had marks.

**Fix.** Whatever hides a value and has no token is counted under its host.

**Test.** `a_long_login_of_words_is_counted_under_its_host`.
