# POSTs whose pages had ended spent the proof's minute

**Found by** a model that tested the clients.

**How it showed.** A bank answered the marker and ignored a half-close. Two POSTs waited 40 s for its close. A GET that paused for 15 s was then fetched twice, and the pages lay 70 s apart.

**Cause.** After a half-close, a POST waited as long as the others could possibly spare, whether or not the marker's answer had come.

**Fix.** After that answer, a POST that shares a minute waits 10 s.

**Cost.** Such a POST is lost if its page pauses for over 10 s after a record that is just as long as the marker's answer.

**What has no fix.** Without a marker, a page that has ended looks like one that pauses, and nobody knows how long a later GET will take. Any split of the minute loses one of the two, and ours gives pauses 40 s. Two pages of over 30 s with a guessable secret can't fit either: side by side, they would give a notary two guesses where one is promised.

**Tests.** `a_post_whose_marker_is_answered_leaves_the_minute_to_the_others_though_its_bank_stays_open`, seen to fail before the fix. `known_issue_a_post_that_stays_open_leaves_a_slow_get_its_time` and `known_issue_two_slow_posts_with_a_pin_lie_within_their_minute` show the rest.
