# A drafted total took payments from one group

- **Found by:** a model that tested the clients.
- **Showed as:** If JSON grouped payments by day, everybody was told that they earn too little.
- **Cause:** Only a list around a list of all was widened.
- **Fix:** A list around one that takes some takes some too. They share a proof's 64 rows.
- **Test:** `a_total_takes_payments_from_several_groups`.
- **Cost:** With three levels, a total takes 21 rows and not 32.
