# A fee beside a direction was a refund

**Found by** a model that tested new exports against the fixes to tables.

**How it showed.** A debit of 599.05 with a fee of 1.50 was read as 597.55 out.

**Cause.** The direction turned the amount less its fee.

**Fix.** It turns only the amount.

**Test.** `a_fee_goes_out_whichever_way_its_payment_went`.
