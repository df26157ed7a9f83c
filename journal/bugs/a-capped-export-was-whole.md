# A capped export was proved whole

**Found by** a model that tested new exports against the fixes to tables.

**How it showed.** A bank cut its export at ten rows, and counted or added up those. A borrower filled it with cents, and hid 4,700.

**Cause.** A file's own count and its balances were taken to show the period, and show only that the file arrived.

**Fix.** The draft asks whether the bank caps its exports. Unless the author has checked that it never does, a list is whole only if it is shorter than the longest sample's.

**Test.** `an_export_that_the_bank_may_cap_is_whole_only_below_the_longest_sample`.
