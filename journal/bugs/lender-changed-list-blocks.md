# A revocation list that changed on disk blocked the lender's page

**Found by** a model that tested the page's fixes.

**How it showed.** An officer downloaded today's list over yesterday's, and added it. Chromium then gave no verdict until all lists were taken out.

**Cause.** Lists add up, and the page read each from disk for every verdict. Chromium refuses to read a file that has changed since it was chosen.

**Fix.** The page copies each list when it is added. When one of the same name is added, the copy takes the old file's place. Until then
the page names the file and asks for it again.

**Rejected.** Using the copy at once would give a green verdict from a list that is known to be out of date. Dropping the old file would lose
another authority's list of the same name.

**Cost.** Each list is kept in memory.

**Test.** "a list that has changed on disk can be added again, and both versions count" in `web/test/lender.test.ts`.
