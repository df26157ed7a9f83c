# `template revise` published a text that was called personal

- **Found by:** a model that tested new layouts of markup.
- **Showed as:** A name beside a field, or in a `style`, entered the new template after the answer "personal". Elsewhere that answer freed a whole heading.
- **Cause:** Folding turned that answer into "harmless" where no slot fitted, and never looked at styles.
- **Fix:** The author types the words. They become a pattern's holes, so the rules for patterns decide whether a slot may stand there, and the author confirms what is left. The finished template is searched for each word. Folding no longer knows of answers.
- **Test:** `a_word_that_is_called_personal_enters_no_revised_template`.
- **Cost:** Two more lines to type for each personal change.
