# A borrower could drop what lay beyond a miscounted length

**Found by** a model that tested the known issues.

**How it showed.** A bank counted characters for its Content-Length. A borrower padded memos until that length ended with a record, and dropped the rest. Debts of 250,020 were valid as at most 1,000. A memo could also pass for the marker's answer.

**Cause.** A stream that stopped at the stated length was accepted, though the borrower decides where a stream stops.

**Fix.** A body that doesn't show its own end needs close_notify, or the marker's answer and a proof that it is ASCII. This holds for shapes, whole pages and templates of version 2. The client sends the marker where it is needed. Asking that the marker's answer have its own record was considered, but the borrower can align records too. Accepting any ASCII body with no marker would have refused fewer borrowers, but fails at a bank that miscounts in another way. Such a bank is still a risk if its memos can hold a whole HTTP head.

**Replaced.** A model that tested the fix showed that close_notify proves no end either. [The rule that took its place](a-length-that-counts-characters.md) has the tests.

**Cost.** Nothing at a server that sends close_notify, or for JSON, whole HTML and PDF. Elsewhere a GET of CSV, XML or a fragment takes two sessions, and its proof shows that it is ASCII. Honest borrowers are refused there if the page has any other byte, or if the server answers no second request. `template try` doesn't foresee that. Stored proofs of such pages without close_notify become only genuine.
