# A draft kept a login that stood unquoted in a GraphQL query

**Found by** a model that tested templates.

**How it showed.** `template new` wrote `{me(token:k7Qx9Lm2ZpVw4Rt8aB3d){name}}` and `{me(password:hunter){name}}` into the
template, which every borrower reads, and left nothing undecided.

**Cause.** A query counted as harmless if it had no string, comment or long number. GraphQL also takes a bare word as a value.

**Fix.** A query with a code anywhere is undecided. So is one with an argument or a default that isn't a variable, a small number or
one of a bank's usual words, or that stands under a secret's name. Looking for codes alone would have missed `hunter`.

**Cost.** A query with an unusual enum, such as `orderBy: NEWEST`, needs `--constant query` or a second login. A short word that is
used as a field's alias is still kept.

**Test.** `a_draft_keeps_a_graphql_query_only_if_no_word_of_it_may_be_a_login`, which has honest queries too.

**A remnant.** A later model showed that `pin:{first:4}`, `cvv:123`, a variable's default after a directive and an `operationName` that is a code still stayed. The rule remembered only the innermost key, and ended a list at its first `)`. Now a number stays only under a count's name, nothing but variables and flags stays if any argument has a secret's name, and parentheses are counted. An alias stays only if it is of a usual word, since `{user:ann}` reads as one. The same test has the new cases, and was seen to fail on them.
