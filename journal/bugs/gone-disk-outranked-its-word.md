# A disk that was declared gone came back with later terms, and cut confirmed entries off the others

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** All replicas once started with clocks an hour ahead. Two disks then went back to before that, and the third was declared gone. After a later power cut all three started, and the last proofs left the log for `lost/`, though their holders' disks were intact.

**Cause.** The word relied on its term being above all of the gone disk's, which holds only with right clocks. That disk testified, had the longest log by its terms, and was elected.

**Fix.** A disk that first hears of a word for its own seat, and has a batch of a later term, can't have got that batch from the log. It takes no more claims, so it gets no vote, and it answers nothing that counts. Its folder goes to `forked/`.

**Cost.** If that happens during an outage, the seat is empty, and the log needs another declaration. A disk whose `starts` is damaged too can't tell, and contests its terms as before.

**Test.** `a_disk_that_was_declared_gone_gives_way_though_wrong_clocks_gave_it_later_terms`.
