# A loan proved funds if its amount was in JSON inside HTML

**Found by** a model that tested templates of version 2. No release has patterns.

**How it showed.** The pattern was `<li>Deposits</li>{rows}<li>Loans</li>{markup}`. A borrower picked a row under Loans, and `verify` said "at least 5000". A script that moved to another section passed too.

**Cause.** Patterns were told only of matches that are HTML. So `{markup}` could stand for the element that held the JSON, and a script was skipped wherever it stood. A pick could also fall on any kind of row, such as an overdrawn account's.

**Fix.** The element or attribute that holds a match's JSON counts as the match, and must fit `{value}`. Drafts write that mark, and keep headings in their places as they do for other rows.

**Cost.** A pattern that was recorded before this has `{text}` there, and must be recorded again.

**Test.** `an_amount_in_json_is_tied_to_its_place_in_the_page`. The tester's script showed the bug on the real programs.
