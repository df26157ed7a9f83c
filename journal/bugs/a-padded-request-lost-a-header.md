# A padded request could lose a header

**Found by** a model that reviewed the protocol.

**How it showed.** A changed prover pads a hidden value until the request needs two records, and cuts it before `Accept-Language`. A server that takes each read for a request would answer without that header. No such server was found.

**Cause.** [The earlier fix](short-request-could-be-cut.md) took any cut in the head of a long request.

**Fix.** A proof is only genuine if its second record has the `Host`, or a disclosed value that may choose the page.

**Cost.** An honest request is refused if such a header follows its first 16,384 bytes. A template's cookies come after all of those, so a long cookie passes unless a constant one follows it.

**Test.** `a_padded_request_is_valid_only_if_its_first_record_has_all_that_chooses_the_page`.

**What remains.** The body is always in the second record, so that no application reads a part of it. A server that answers a head without its end could take a POST for an empty one: `known_issue_a_padded_post_can_be_cut_before_its_body`. An honest long POST has the same bytes.
