# A draft passed what later steps refuse

- **Found by:** a model that tested the clients.
- **Showed as:** The draft advised `--free debt.picked`, and then failed. It also wrote a template for a wildcard certificate without a pinned key, which `template try` refused.
- **Cause:** Templates had since been forbidden a limit on a picked account. And the draft dropped what its handshakes showed.
- **Fix:** The question is now an error with the remedy. The draft checks each sample's certificate for a wildcard, before it asks anything.
- **Tests:** `a_limit_on_one_picked_account_is_refused`, `a_draft_pins_the_key_of_a_certificate_that_has_only_a_wildcard`.
- **Cost:** None.
