# A test wanted a POST that a refused page rightly stops

**Found by** a model that ran the flow's tests under load.

**How it showed.** `a_response_cant_change_a_value_in_the_post_that_the_banks_page_made` failed in 3 of 8 runs, since the bank got no POST.

**Cause.** Either of its two requests may go first, and no POST leaves once a page has been refused.

**Fix.** With a page that contradicts the POST, the test wants the unchanged POST or none, and the same error as before. A new twin, whose page agrees, wants exactly that POST and a proof. It passed 20 of 20 runs.

**What failed.** The bank held the page back until the POST came. In 9 of 24 runs it waited all of its 20 s, probably since sessions with a guessable value run one at a time.
