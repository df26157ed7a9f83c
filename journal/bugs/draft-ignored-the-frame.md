# A draft didn't look for the kind of account in a page's frame (partly open)

- **Found by:** the model that wrote the draft's last step.
- **Showed as:** One account's page said "Savings" only in its `title`, its side bar or its menu's current item. The draft asked nothing, so a loan's page fitted too.
- **Cause:** The frame was left out, since its menus would bury the line that matters.
- **Fix:** If each sample shows one account, `funds.unheld` lists the frame's shared texts and the `title`, after all nearer things. Links count only if their markup differs from all their siblings'.
- **Tests:** `the_frame_of_one_accounts_page_is_put_to_the_author`, `the_title_of_one_accounts_page_is_put_to_the_author`.
- **Wrong guess:** We first held the `title` as a label, but labels skip raw text.
- **Cost:** Most pages of one account get that question, so a script that drafts one may need `--free funds.unheld`.
- **Open:** A list's frame is still left out, though the list may be one account's payments. Asking there would stop every draft of a page with a title. Test: `known_issue_a_kind_in_the_frame_of_a_list_goes_unseen`.

That drafter has since been [replaced](../drafting-outlines.md).
