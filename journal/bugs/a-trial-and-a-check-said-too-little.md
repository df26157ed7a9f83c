# A trial and a check said less than the verifier

**Found by** models that reviewed the design and the upgrade to 0.6.0.

| How it showed | Fix | Test |
|---|---|---|
| `template try` passed pages whose `Date`s were two minutes apart | It compares them by the verifier's rule. A draft doesn't, since it reuses pages that it fetched before its questions | `a_trial_refuses_pages_whose_dates_no_proof_may_have` |
| `template check` didn't say that lenders refuse 0.5.0's proofs under a hidden date with only a `from` | It asks the verifier's own function, and names the remedy | `a_check_says_that_older_proofs_need_an_end_for_a_hidden_date` |

**Proofs of 0.3.0 needed no change.** One that hides a part of a page is only genuine by default. So is one whose pages share a session, since its template has a link of version 1: `pages_that_share_a_session_of_format_3_are_only_genuine_by_default`. A proof of one whole page stays valid. Another receipt for its log entry changes neither the page nor its date, and refusing it would take the verdict from every sound proof of that release.
