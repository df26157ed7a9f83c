# A token in a header was shown unasked

**Found by** a model that reviewed what templates disclose.

**How it showed.** A fresh token in `Server`, `Warning` or a header's name left with the proof. The same text in the body needed the borrower's consent.

**Cause.** Only the body and the fields were searched for codes.

**Fix.** A header that is shown only because it is usually harmless stays hidden if it has a code. Under a template, a code in whatever else is disclosed of the head needs consent. Asking about every such header would have refused honest banks whose `Server` names a machine.

**Cost.** With such a header, a proof that shows the whole page can't be the cheap kind that discloses the server's key.

**Test.** `a_code_in_a_header_is_hidden_or_needs_consent`, seen to fail.
