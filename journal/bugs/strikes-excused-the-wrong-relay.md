# A fault test excused a lost POST whichever relay had carried it

**Found by** a model that reviewed the tests.

**How it showed.** By reading. After a fault of the first relay, `strikes` allowed a POST to lose its proof even if the second relay had carried it.

**Cause.** It asked only whether the request had been sealed by then.

**Fix.** Both relays are tapped, and the test notes which one got the borrower's last message before the bank had the request. Only the loss of that relay is an excuse.

**Tests.** `strikes::npm::dead_relay`, `frozen_relay` and `cut_relay`.
