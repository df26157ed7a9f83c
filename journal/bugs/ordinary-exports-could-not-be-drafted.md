# Ordinary exports couldn't be drafted

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** A title twice, a dash for a blank, a blank direction, a plus or spaces in a title, a line break, an accent and a PDF of a general type each failed with no cause. `template revise` dropped a table's changes.

**Cause.** The reader knew one spelling of each, errors lost their reasons, and the questions about lengths and the folding of changes never reached a table.

**Fix.** Each is read, asked about, or refused with its cause.

**Test.** `ordinary_files_get_a_template_or_a_cause`, `a_tables_new_column_is_folded_into_its_template`.
