# A drafted total took payments from one group

- **Found by:** a model that tested the clients.
- **Showed as:** If JSON grouped payments by day, everybody was told that they earn too little.
- **Cause:** Only a list around a list of all was widened.
- **Fix:** The outer list takes some rows too, if its only field is a date or the author says so. The lists share a proof's 64 rows.
- **Wrong guess:** The first fix widened every outer list. A model that tested verdicts then added one account's pesos to another's dollars, and found weekly pay cut to 16 rows.
- **Test:** `a_total_takes_payments_from_several_groups`.
- **Cost:** With three levels, a total takes 21 rows and not 32.
