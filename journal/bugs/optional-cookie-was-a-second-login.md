# An optional cookie was a second login

- **Found by:** a model that tested templates of JSON.
- **Showed as:** Under `link_by_login`, Eve sent Ida's login in an optional cookie with the second request, and was `valid` with Ida's funds.
- **Cause:** The rule for one login didn't count optional cookies.
- **Fix:** `link_by_login` refuses them, whatever their names. We also tried asking for `unique` on a `link` beside one, and undid that: it refused the stored proofs of banks with a bot check, and the author's word would have stopped no pairing. A session that switches to another customer at the bank leaves no sign in its requests, and stays the author's word.
- **Test:** `no_second_value_of_the_borrowers_can_choose_another_customer`.
- **Cost:** Such a template must be changed.
