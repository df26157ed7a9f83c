# A failed trial didn't say that its POST may have taken effect

**Found by** a model that tested templates as their author.

**How it showed.** `template try` failed after it had sent a request that isn't repeatable, and gave the advice for a failed GET.

**Cause.** A trial uses no notary, and so none of the code that keeps track of what has left.

**Fix.** From the moment at which such a request may leave, any failure of the trial advises `check_outcome`.

**Cost.** None.

**Test.** `a_trial_that_fails_after_a_request_that_must_not_be_sent_twice_says_so`, seen to fail.
