# A prover could show U+0722 for an escaped quote

**Found by** a model that read the check `Spell`.

**How it showed.** In JSON inside a string, a shown name's quote could be stated as U+0722, its slash as U+072F, and the other way round. No release had this.

**Cause.** A byte after a backslash got its top bit set. For a backslash that gave 0xdc, which starts a character of UTF-8.

**Fix.** An escaped backslash becomes 0xff, which no text has.

**Tests.** `no_other_text_can_be_shown_for_an_escape_in_a_strings_json`.

**Cost.** None.
