# `keys rotate` counted two leased notaries of one name as one

**Found by** starting two with the same `--name`. The Helm chart would do so if it were installed in two regions.

**How it showed.** Of three notaries, it reported two, and exited with 0. One's success would have hidden its namesake's failure. `drain` took either.

**Cause.** The root gives a name once, and commands relied on that. A registrar keeps no state, so it can't.

**Fix.** `keys rotate` goes by name and address, `drain` asks for an address, and the chart adds the region to each name.

**Test.** `commands_tell_apart_two_leased_notaries_of_one_name`.
