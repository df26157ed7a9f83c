# `--allow-v1-template` waived every doubt without a template

- **Found by:** a model that read the policy.
- **Showed as:** With that flag and `--url`, a body that may have been cut short was `valid`, as was a wildcard certificate with no pinned key.
- **Cause:** The flag was the default case of `Policy::excuse`.
- **Fix:** It waives only what its help names: a template of version 1, a part of a page, and a bound.
- **Test:** `a_body_that_only_the_close_ends_is_only_genuine`.
- **Cost:** Such a stored proof needs the doubt's own remedy, or `--inspect`.
