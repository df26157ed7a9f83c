# The fleet's page stayed green after its server froze

**Found by** a model that used the page as an operator.

**Cause.** The page reloads itself, and a browser shows the old page for as long as it waits for the new one.

**Fix.** After 10 s a page hides its figures and says that it is out of date. A CSS animation does that, so the page still runs no script.

**Test.** `web/test/fleet-page.test.ts`.
