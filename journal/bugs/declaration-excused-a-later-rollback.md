# An earlier declaration excused a rollback that undid a later one

**Found by** a model that tested the operator's tools.

**How it showed.** A seat was declared gone twice, and every disk went back to a snapshot from between the two. The log signed a second history, beside an archiver that had the lost entries. If the first declaration was on clocks that were ahead, a notary's receipt didn't stop it either.

**Cause.** A checkpoint of an origin that the log never had may be of a later declaration, or of an earlier one that the last gave up. Only its date tells. An archiver's counted as old, since a stranger isn't believed. And the declaration's own date ignored a later reset of log time.

**Fix.** An archiver shows the last dated entry of each history with its audit path, which anyone can check. The declaration's date is the log's floor, which resets lower. If that is over a minute in the future, it makes no dated checkpoint too old, since the reset may be lost too.

**Rejected.** Believing a stranger's date would let whoever holds a receipt that was rightly given up halt the log.

**Cost.** If a declaration has given up an earlier one whose sessions were dated ahead of it, such a session now halts the log until it is restored. After any loss, an archiver sends each replica two more small requests with each reminder.

**Still open.** A history with no dated entry after its last segment is shown undated. So is every history while any replica runs 0.6.0, since a status gives only the lowest level of all seats.

**Tests.** `an_archiver_stops_a_rollback_that_undoes_a_later_declaration_but_none_that_a_later_one_follows`, `so_it_is_if_the_earlier_was_dated_ahead_whether_or_not_the_reset_of_log_time_is_lost_too`.
