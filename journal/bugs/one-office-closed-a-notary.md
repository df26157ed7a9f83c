# One office's narrow line closed a notary to everyone

**Found by** a model that tested [the pauses on a full link](../link-pauses.md), which had made a known issue much worse.

**How it showed.** Six proofs shared one line of 2 to 4 Mbit/s. Another tenant's fast borrower then waited 12 s or more in 8 of 9 runs, and failed as `busy` in two, even with a true `bandwidth_mbit`. Before the pauses it had waited at most 2.7 s.

**Cause.** Pausing half of a crowd that shares its own line keeps the total up, just as on the notary's link. So the notary took its link for full.

**Fix.** While all downloads go to one address, one to another address may start, and it is never paused. If it is fast, the total rises and the link opens.

**Options.** Taking the pauses back would lose nearly every session of a flood on 20 Mbit/s again. Trusting any stated rate would not help the default.

**Cost.** A full link always carries two addresses' downloads, as it does at its start. The floods weren't measured again, and their borrowers all have one address.

**Still open.** One slow borrower elsewhere, or a second office, takes the only exception. A model that tested this fix saw a fast borrower wait 32 s then, in both runs with no stated rate, and 0.2 s with one. That has no test. And `seven_borrowers_who_download_nothing_leave_room_for_others` now passes by this rule alone, so its crowd needs two addresses.

**Test.** `a_crowd_behind_one_narrow_link_of_its_own_keeps_no_other_address_out`, which was an expected failure. The case was run again on 2 Mbit/s, with and without a stated rate, and on 4: all 51 fast proofs took under a second. The silent crowd of `has_room_beside_silence` now has two addresses, since with one it holds nobody back.
