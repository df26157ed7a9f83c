# In Firefox, a hung relay could keep the borrower from every notary

**Found by** CI, once: with a hung relay and a healthy one, the extension said that a notary "gave no answer in 8 s". Twelve runs on a loaded machine didn't repeat it, so the cause below is from reading the code.

**Cause.** Firefox opens one WebSocket to an IP address at a time. The first in line gave way after 1.5 s, with three gaps:

- It gave way only to a socket with its own host name, and the notaries had another name for the same address.
- Each socket to the hung relay took its own 1.5 s. Every run had three.
- Spare connections went to the relay that was dialled last, even if it had never answered.

**Fix.** All sockets to one URL give way together, and after 4 s to any other name too. Spares go to a relay that has answered. Sockets no longer give way to others with their own URL, which helped nobody on a slow link. `web/test/opening.test.ts` has each rule, on a simulated clock.
