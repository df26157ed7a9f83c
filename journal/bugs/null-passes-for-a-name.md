# `null` passed for a name

**Found by** a model that tested templates of version 2.

**How it showed.** A field with `"form": "name"` was met by `{"name":null}`, so it didn't mark the page as a customer's.

**Cause.** A form was checked on the shown text, and that of `null` is four letters.

**Fix.** JSON's `null`, `true` and `false` are no name. The string `"Null"` still is. A second tester noted that `""` passed too, so a name that is required can't be blank.

A third found that `"-"` and U+200B passed. So did an empty header, date or number. The rule is now one, for the body and for headers: a declared name, date or number has a letter or a digit, unless it is empty and the field may be absent. Hangul's fillers are no letters here. A field without `form` still takes `-`, since there the forms only keep tokens from being shown.

A fourth noted that a draft declares no form, so `{"name":null,"loans":[]}` still proved no debts under it. In version 2, a required field without a form now can't be `null` or blank. We didn't make `template try` write the form, since it would take a status or a currency's symbol for a name, and would leave a template that was written by hand as it was.

**Cost.** A name that may be `null` or `-` needs `"form": "text"`, as such a date or number already did. A date or number that may be empty needs `optional`, and so does a field without a form that may be `null` or blank. No form tells a word such as `Unknown` from a name.

**Tests.** `a_null_or_a_flag_is_no_name`, `a_declared_form_needs_a_letter_or_a_digit` and `a_required_field_without_a_form_has_a_value`, all seen to fail.
