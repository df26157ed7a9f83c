# A damaged revocation list undid a revocation

- **Found by:** a model that tested the verifying service.
- **Showed as:** After a list that revoked the bank, a damaged newer one, and then an older one, the bank's proofs were `valid` again. A second model found that a kept part of a list no longer revoked a certificate that names another part.
- **Cause:** A list replaced a kept one before its signature was checked, and only a proof's chain has the key for that. The search for serial numbers read only the lists in the files.
- **Fix:** A list notes when its signature has held, and only such a list displaces another. Up to eight untested editions are kept as well, and they cost no time while the files have a newer one. The search reads kept lists too.
- **Test:** `a_list_gives_way_only_to_one_whose_signature_holds`, `a_kept_part_still_revokes_a_certificate_that_names_another`.
- **Cost:** Up to nine times the memory for a list that no proof's chain tests.
