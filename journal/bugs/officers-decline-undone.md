# An applicant could undo an officer's decline

**Found by** a model that used the example as a borrower and an officer.

**How it showed.** "Ann B. Archer" was referred and declined. She applied again as "Ann Archer", and was approved with no flag.

**Cause.** The example looked only at loans and referrals when it judged a new application.

**Fix.** A later application of that customer, or of anyone who may be that holder, goes to an officer. We don't decline it outright, since
it may be a namesake's. An automatic decline still costs nothing, since it may be a mistyped name.

**Test.** "only an officer undoes an officer's decline, and a mistyped name costs nothing".
