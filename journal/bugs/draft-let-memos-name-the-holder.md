# A memo or a payer passed for the holder

**Found by** models that rebuilt known issues and banks' formats. A memo `Account holder: Eve Evans`, or any `<Nm>` of a
camt.053 statement, gave a friend's money the borrower's name.

**Cause.** A name's row had no place unless a sample showed a rival, and another unit's ancestor counted as one.

**Fix.** A name or id whose row has no class or id is held inside its nearest nameable ancestor, and rivals are found by
the interpreter. A bank that renames that ancestor needs a new template. A memo inside the same ancestor can still spell
the label if no sample has one.

**Tests.** `a_name_is_read_only_where_the_samples_have_it` and `a_column_with_several_names_gives_no_holder` in
`crates/draft/tests/drafts/picks.rs`.
