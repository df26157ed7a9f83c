# `null` passed for a name

**Found by** a model that tested templates of version 2.

**How it showed.** A field with `"form": "name"` was met by `{"name":null}`, so it didn't mark the page as a customer's.

**Cause.** A form was checked on the shown text, and that of `null` is four letters.

**Fix.** JSON's `null`, `true` and `false` are no name. The string `"Null"` still is. A second tester noted that `""` passed too, so a name that is required can't be blank.

A third found that `"-"` and U+200B passed. So did an empty header, date or number. The rule is now one, for the body and for headers: a declared name, date or number has a letter or a digit, unless it is empty and the field may be absent. Hangul's fillers are no letters here. A field without `form` still takes `-`, since there the forms only keep tokens from being shown.

**Cost.** A name that may be `null` or `-` needs `"form": "text"`, as such a date or number already did. A date or number that may be empty needs `optional`. No form tells a word such as `Unknown` from a name.

**Tests.** `a_null_or_a_flag_is_no_name` and `a_declared_form_needs_a_letter_or_a_digit`, both seen to fail.
