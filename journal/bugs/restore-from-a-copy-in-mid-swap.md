# A restore from the middle of a seat's swap needed every seat

**Found by** a model that tested the operator's tools.

**How it showed.** The leader logged the first step of a swap, and all died. Four of five adopted its folder, and stayed `recovering`.

**Cause.** In that step the old voters and the new must both agree. The swapped seat has an id in each set, and `--adopt` gave only one a holder.

**Fix.** `--adopt` appends the swap's last step. That follows from the copy, so every seat makes the same entry, and the copy's hash is taken after it, so
adopting a folder twice changes nothing. It costs nothing.

**Test.** The simulation's case `restores`, in which a quarter of the copies are taken during a swap.
