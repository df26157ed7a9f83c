# An overdraft proved funds if its minus stood outside the amount's tag (partly open)

- **Found by:** a model that tested the clients.
- **Showed as:** `Balance: -<b>$9,000.00</b>` was valid as at least 5,000. No sample was overdrawn, and the author had freed "Balance:".
- **Cause:** Only the amount's own text was barred from having free parts.
- **Fix:** The draft holds each text that runs on into the amount across inline tags. Up to a colon it stays free. If the samples differ there, the draft asks (`funds.minus`). It does neither if a sample shows a sign inside the amount's element.
- **Tests:** `a_free_text_on_the_amounts_line_hides_no_sign` and its neighbour.
- **Cost:** `Checking <b>$9</b>` in all samples refuses `Savings <b>$9</b>`, and a bare nickname there costs a question.
- **Open:** Free words in an element of their own. Lists keep each account's nickname so, and holding those would refuse most borrowers. Test: `known_issue_a_free_word_in_its_own_element_hides_a_sign`. A template that is written by hand isn't checked.
