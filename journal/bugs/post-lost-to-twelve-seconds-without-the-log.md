# A POST was lost if the log was away for 12 s

**Found by** a model that tested the promises.

**How it showed.** It was a known issue, with a test that was expected to fail.

**Cause.** A notary gave the log 10 s, though no bank waits once the page has come.

**Fix.** The notary holds the session until its id expires or its borrower leaves. At first it also [gave way to newcomers](newcomers-evicted-a-served-post.md). Only the borrower of an unrepeatable request waits that long. The share still leaves only with a receipt.

**Test.** `a_post_outlasts_half_a_minute_without_the_log`. `the_share_is_not_sent_while_the_log_is_unreachable` expected the abort at 10 s. It now watches for 15 s, and then ends the session from the borrower's side. `a_notary_keeps_its_share_and_gives_up_if_the_log_stays_away_until_the_id_expires` checks the abort at the new limit.
