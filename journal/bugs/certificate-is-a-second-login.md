# A client's certificate was a second login under version 4

- **Found by:** a model that tested the protocol with a changed prover.
- **Showed as:** Under `link_by_login`, at a bank that also logs customers in by certificate, Ann proved Bob's balance under her own name.
- **Cause:** The rule lived in the frozen reader of versions 1 and 2. Version 4 brought the link by login back without it.
- **Fix:** `Template::is_tied_by_credential` says which templates rest on a login, and the one policy that all formats share applies the rule.
- **Test:** `a_login_ties_nothing_where_a_certificate_may_have_gone_along`.
- **Cost:** A bank of TLS 1.3 that asks for an optional certificate needs a `link`. The prover learns that only after its sessions.
