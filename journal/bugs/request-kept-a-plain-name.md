# A template kept the cookie name `token_annlee`

**Found by** a model that reread an earlier fix, which let `--hole cookies` cover names of only letters.

**Cause.** No spelling tells a user's name from a bank's word.

**Fix.** The rule about spellings is gone. A name enters a template only if the author gives it, or a second customer's request has it. With one login, authors must name each hole.

**Tests.** `making_holes_of_a_whole_part_keeps_no_name_that_only_the_author_has` in `crates/cli/tests/templates/new.rs`.
