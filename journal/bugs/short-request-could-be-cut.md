# A short request could be cut in its head

- **Found by:** a model that reviewed the protocol.
- **Showed as:** A changed prover could cut any request and drop or delay its second record. Three kinds of lax server would then answer another request. No such server was found.
- **Cause:** The verifier took a cut in a request of any length.
- **Fix:** It refuses one in a request that fits one record. A request whose hidden values can be made longer than that can still be cut.
- **Test:** `a_request_in_two_records_is_taken_only_if_it_is_cut_in_its_head_and_the_marker_was_answered`.
- **Cost:** None, since no honest prover makes such a cut.
