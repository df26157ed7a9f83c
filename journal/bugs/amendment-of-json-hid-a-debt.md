# An amendment of JSON dropped a debt, or let a loan count

- **Found by:** a model that tested new layouts of JSON.
- **Showed as:** One press on the new word `MORTGAGE` left every mortgage out of a limit. One on `"isLiability": true` let every loan count as savings.
- **Cause:** Every change of JSON was `open`.
- **Fix:** `Shape::reach` says what a change could do. A new word, a flag that turns in a row, and a key that could hide a debt or end a list need a new template. So does a change of a table's role, which read an object as no amount. Other flags need the author's key.
- **Test:** `no_change_of_json_hides_a_debt_or_ends_its_list`, `no_amendment_turns_a_flag_of_a_row_that_counts`.
- **Cost:** Beside a list of `all` or a whole table, most new keys need a new template.
