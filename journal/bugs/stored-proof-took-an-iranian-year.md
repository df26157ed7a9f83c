# A stored proof met a date's `to` with an Iranian year

- **Found by:** a model that tested dates.
- **Showed as:** A proof of format 5 or 6 was `valid` for "opened by 2020" where the page said 1405.
- **Cause:** Their readers give a test with only a `to` no first day, and can't change.
- **Fix:** Such a proof is only genuine, unless it shows that the date is from 1900 on.
- **Test:** `a_proof_of_format_6_is_only_genuine_if_an_iranian_year_could_have_met_its_to`.
- **Cost:** An honest stored proof with such a hidden date needs `--inspect`, or a new proof from its capture.
