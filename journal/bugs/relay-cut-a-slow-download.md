# A relay cut a slow download

**Found by** a model that tested the clients.

**How it showed.** A PDF of 3.5 MB at 2 Mbit/s ended 10 s after the bank had sent it.

**Cause.** The relay waited 10 s for the browser's farewell while the page still lay in buffers.

**Fix.** It waits for as long as the pings within the page are answered.

**Test.** `a_page_that_is_still_in_the_buffers_arrives_for_as_long_as_the_browser_answers_pings`.
