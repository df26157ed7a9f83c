# Two kinds of stored proof were valid though they may be false

**Found by** models that reviewed the older readers.

**How it showed.** Under a template of version 2, a page that was cut after an included document passed as whole. In format 5, `A&amp;B` in XML's CDATA was shown as `A&B`.

**Cause.** The first asked only that the last tag be `</html>`. The second decoded every value alike. Neither relation can change, or stored proofs would stop opening.

**Fix.** The verifier can see both signs: an `<html>` that is left open, and a reference in a shown text of XML. Such a proof is now only genuine, with its reason.

**Tests.** `a_page_that_ends_with_an_included_document_is_only_genuine` and `a_proof_of_format_5_that_shows_a_reference_of_xml_is_only_genuine`.

**Cost.** A sound proof of format 5 that shows such a name is only genuine too. `disclose` makes a valid one from its capture.
