# Four POSTs were cut after 10 s of silence

**Found by** a model that tested [an earlier fix](an-ignored-half-close-missed-the-minute.md).

**How it showed.** Four POSTs whose pages paused for 12 s were sent and gave no proof, though all would have ended in 26 s.

**Cause.** A POST left 15 s of the minute to each unanswered request, even to one that ran beside it. That left the first of four nothing beyond its share.

**Fix.** A POST gets at least an even part of what is left of 50 s. The requests that have yet to leave count in turns of as many as have run at once. So the first of four may pause for 25 s, and the first of six for 16 s.

**Cost.** At a bank that stays open and ignores a half-close, four POSTs without a marker take about 55 s.

**Tests.** `the_first_two_of_four_posts_outwait_a_pause_that_is_longer_than_their_share`.
