# Android's wipe dropped or widened the marketplace's own cookies

**Found by** a model that read the cookie library's Kotlin, and ran the package against Chromium's store.

**How it showed.** After a check, `__Host-session` was gone, and a host's own cookie went to its subdomains. By reading, one name with a bracket lost all later cookies.

**Cause.** The library's `set` always writes a `Domain` on Android, and rejects names that browsers accept.

**Fix.** Android puts cookies back as Set-Cookie headers, and one refusal no longer stops the rest. Two faults that were found by reading are mended too, and neither has been run: the native library is linked for pages of 16 KB, and the bank's page is closed if an `http:` load slips past the filter. Android's Java is still not compiled, since we could install none of its jars.

**Test.** `web/phone/test/cookies.test.ts`. No phone has run it.
