# An end flag was taken from an unfinished list

- **Found by:** a model that tested the clients.
- **Showed as:** `--hold last` held `"last": false`, so only unfinished lists proved a limit.
- **Cause:** The earlier fix doubted only `true`.
- **Fix:** The author must type what a whole list has. The exceptions are `has_more: false`, which the draft's own question suggests, and a page with a cursor.
- **Test:** `the_author_says_what_flag_a_whole_list_has`.
- **Cost:** `--hold more` becomes `--hold more=false`.
