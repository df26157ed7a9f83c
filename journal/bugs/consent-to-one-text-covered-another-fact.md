# Consent to one text covered another fact

**Found by** a model that tested JSON pages.

**How it showed.** A borrower agreed to `true`, for `paperless`. The same flag later gave a proof that stated `true` for `inCollections`.

**Cause.** Consent is given by an item's text, and a change's text lacked its place. Edits of markup had the same fault, and so had two shown fields that could swap their values.

**Fix.** A change's text is the name and the place that the proof states. A shown value follows its field's name if another shown field has its type.

**Cost.** A program that agrees to such items by their texts must take the new ones. We left a field with no twin as it was, so that agreeing to a name still works.

**Tests.** `consent_to_one_page_is_none_to_another_that_has_the_same_texts_elsewhere`.
