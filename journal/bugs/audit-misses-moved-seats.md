# `log audit`, `dump` and `list` never followed a seat to its new address

**Found by** a model that tested the operator's tools.

**How it showed.** After one seat had moved, the daily audit passed without reading its new replica. After a majority had, the three commands exited with 75 on a
healthy log.

**Cause.** They dialled only the addresses in `client.toml`, though each replica's status names every seat's.

**Fix.** They and `log keys` first ask each address for its status, and look for a silent seat where the others say it is. `--replica` still reads only what it names.

Its first form mended the list place by place, and another tester showed that this missed a seat whose old address a second seat had taken. The list is now made by seat.

**Cost.** One more connection to each replica, and 2 s if one is frozen or its host is down.

**Test.** `a_file_from_before_most_seats_moved_still_leads_to_every_replica` in `crates/cli/tests/log.rs`.
