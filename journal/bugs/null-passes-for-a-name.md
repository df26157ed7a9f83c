# `null` passed for a name

**Found by** a model that tested templates of version 2.

**How it showed.** A field with `"form": "name"` was met by `{"name":null}`, so it didn't mark the page as a customer's.

**Cause.** A form was checked on the shown text, and that of `null` is four letters.

**Fix.** JSON's `null`, `true` and `false` are no name. The string `"Null"` still is. A second tester noted that `""` passed too, so a name that is required can't be blank.

**Cost.** A name that may be `null` needs `"form": "text"`, as such a date or number already did.

**Test.** `a_null_or_a_flag_is_no_name`, seen to fail.
