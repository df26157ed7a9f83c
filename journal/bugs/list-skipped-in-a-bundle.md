# A revocation list in a bundle was skipped in silence

**Found by** a model that tested the packages.

**How it showed.** A proof through a revoked issuer was valid if the revoking list followed a byte-order mark, was indented, or was joined
to another without a line break.

**Cause.** The PEM library skips any line that doesn't start with a marker, and we complained only if it found nothing at all.

**Fix.** We find each list's markers ourselves, and hand the library one list at a time. A marker that is left over is an error.

**What went wrong first.** Our first version only put a line break before each marker, and still skipped a list that had been pasted onto
one line. The second read roots in the same eager way. A model that tested it found that a root which had been commented out with `#`
was then trusted, and that a list with a damaged marker was still skipped. Roots are now read by the library as before, less a byte-order mark.

**Cost.** None.

**Tests.** `no_list_of_a_bundle_is_skipped`, `a_root_that_is_commented_out_is_not_read_and_one_behind_a_byte_order_mark_is`, and the joined lists in `a_chain_needs_a_current_list_of_its_issuers_and_must_be_on_none`.

[A list that was pasted into a description](list-pasted-into-a-description.md) was skipped for longer.
