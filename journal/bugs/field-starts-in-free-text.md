# A name or an id could start in text that the borrower wrote

**Symptom.** Under `{any} for {holder}`, an account nicknamed `x for Rich` gave the holder `Rich for Ann`. Under `{holder}: {funds} as of {any}`, a display name could spell a balance.

**Cause.** A hole ends at the first occurrence of the constant after it. The parser listed the combinations that it thought dangerous, and took names and ids for the bank's own text.

**Fix.** One rule, checked when the template is read. After free text, the constant before a field must have a character whose number in the rest of the text is fixed. Counting back from the end then gives one start. A name can have any character, so it can't follow free text at all. Drafts keep the shared words before a name.

**Test.** `free_text_can_neither_spell_a_field_nor_hide_a_sign`.
