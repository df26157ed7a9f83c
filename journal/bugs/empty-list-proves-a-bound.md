# An empty list proved a bound

**Found by** a model that tested verdicts.

**How it showed.** No account was "at least 5000". No bank, or a page that the server sent unasked, "totals at most 1000".

**Cause.** `least` was 0 by default under `all`.

**Fix.** It is 1 for an outer list, for a bound that needs a value, and on a page that names no customer. A report leaves out the lower bound of a list that may be empty. Refusing such templates was weighed, but many lists of debts have no name, and their borrowers with debts can still prove.

**Test.** `a_lower_bound_needs_a_row_and_an_empty_list_needs_its_customer`.

**Cost.** A borrower with no debts is refused on a nameless page until the author writes `"least": 0`. Without a template, a response that a server sends unasked still verifies, since TLS gives no sign that a request arrived. The lender then sees that whole page.
