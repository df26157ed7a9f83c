# The time that a login took counted as the page's age

**Found by** a model that tested borrowers under load and faults.

**How it showed.** Under `max_age` of a minute, a page of 0.3 s was refused as 65 s old, and its POST was spent.

**Cause.** Age counted from the session's id, which a prepared session gets as the login begins.

**Fix.** It counts from the request's time in the statement. The log vouches only for the id, so that time counts as at most 15 minutes later.

**Test.** `the_time_that_a_login_took_is_no_part_of_a_pages_age`.
