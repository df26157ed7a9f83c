# The extension failed in Firefox with first-party isolation, or at a quarantined bank

**Found by** a model that read Firefox's interfaces.

**Cause.** With `privacy.firstparty.isolate`, `cookies.getAll` rejects a call that names no `firstPartyDomain`. At a site that Mozilla or an
administrator has quarantined, Firefox reports no request to an extension, and the borrower was told to finish logging in.

**Fix.** The call is repeated with the bank's site. The extension's own request has another jar there, so at a bank whose page makes no
request by script, the borrower has to press "I've logged in". A navigation to the bank with no request reported now has a screen of its own.

**Tests.** "Firefox with stricter settings" in `web/test/failures.test.ts`, and `a_bank_that_the_browser_hides_from_the_extension_is_named` in
`crates/flow`. The quarantine was only read about: Firefox ESR went on reporting requests to a temporary extension with the bank in
`extensions.quarantinedDomains.list`, so only the simulation has shown that screen.
