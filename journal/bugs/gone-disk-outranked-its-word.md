# A disk that was declared gone came back with later terms, and cut confirmed entries off the others

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** All replicas once started with clocks an hour ahead. Two disks then went back to before that, and the third was declared gone. After a later power cut all three started, and the last proofs left the log for `lost/`, though their holders' disks were intact.

**Cause.** The word relied on its term being above all of the gone disk's, which holds only with right clocks. That disk testified, had the longest log by its terms, and was elected.

**Fix.** A disk that first hears of a word for its own seat, and has a batch of a later term, can't have got that batch from the log. It takes no more claims, so it gets no vote, and it answers nothing that counts. Its folder goes to `forked/`.

**A wrong guess.** The first fix also obeyed a word from a history that a later word had given up. An existing test showed two sound seats setting their folders aside.

**Cost.** If a disk gives way during an outage, its seat is empty, and the log needs another declaration. It also gives way if every disk had forgotten the word, and one then goes forward and brings it back: the disk can't tell that from wrong clocks. A disk whose `starts` is damaged too can't tell, and contests its terms as before.

**Test.** `a_disk_that_was_declared_gone_gives_way_though_wrong_clocks_gave_it_later_terms`.
