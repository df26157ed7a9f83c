# A draft kept its author's secrets

**Found by** models that reviewed 0.3.0, and a model that tested templates as their author.

**How it showed.** A user's name in the path, a value of three characters and a vendor's Accept became constants. `template try -o` copied a token of letters, and the live login in a picture's path or a style, into a pattern.

**Cause.** Each was kept unless it looked like a secret, and the trial never searched what it wrote.

**Fix.** A draft keeps only a bank's usual words, small counts and a browser's Accept, and asks about the rest. A trial searches its proposals for the author's credentials and for codes of letters, and puts a question there.

**Cost.** A path in another language needs `--constant` for each word, or a second login after `--next`.

**Test.** `a_draft_leaves_undecided_what_may_be_a_secret_or_choose_the_answer` and `a_pattern_has_neither_the_authors_login_nor_a_token_of_letters`.

**A remnant.** A later model showed that pieces of a Base64 login stayed in a pattern, and all of it in a JSON key. The search ran after a part had become a question or a sample had been cut, and didn't undo `~1`. Each text is now masked before it is described. `a_trial_keeps_no_piece_of_the_authors_login` was seen to fail.
