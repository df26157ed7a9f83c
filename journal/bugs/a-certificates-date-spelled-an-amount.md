# A certificate's date spelled a hidden amount

**Found by** `.ci/run`, at nine minutes past midnight on 11 January. `one_session_proves_a_templates_requests_in_any_order` found its hidden balance, `9000`, in a proof.

**Cause.** The test bank's certificate is valid from two days before, which DER wrote as `2701090009…Z`. Nothing had leaked. Three other tests look for four digits in the same way.

**Fix.** Their common search passes over the digits of a certificate's dates, and nothing else.
