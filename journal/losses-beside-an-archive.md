# Which losses an archive can prevent

[Our arguments](what-no-replica-can-know.md) that some losses have no fix were older than the archive and the monitor, so we went through them again. Two fell in part: [an archiver now stops](bugs/archiver-let-a-rolled-back-log-go-on.md) a log that has gone back, and hosts that a restore has left behind. Two more fell in part later, and have links below. The rest stand. Their options were worked through and not built.

## Every disk goes back, and no archiver is heard

| Option | Why not |
|---|---|
| A replica reads the archive before it resumes | Every replica would need the store's credentials, and a store that is down would halt the log after each power cut. A store can also hide its newest pieces, so the run in which nothing was lost would still look the same |
| The monitor shows its checkpoint too | It would work as the archiver's does. But the monitor only reports, so that a lender can run one, and it sees no more than the archiver |

Test: `known_issue_without_an_archiver_a_log_that_went_back_with_its_notaries_goes_on`.

## A restore lacks what no copy holds

The log could hold each receipt back until the archive has its entry. That costs two waits of about 0.4 s in each proof, and makes the store a single point of failure. It also only moves the limit: the store is then a sixth disk, and an entry is still lost with all its holders. Test: `known_issue_a_restore_lacks_an_attestation_that_no_copy_holds`.

## A replica goes back with its memory

The archive lags by half a second, and the entry at risk is younger than the election that loses it. A replica could take a leap of its peers' clocks against its own monotonic one for a restart. But it learns of that leap only from the peer that asks for its vote, a live clone shows none, and each mended clock would cost a seat its vote. Where the lost entry was archived, the archiver now stops the log afterwards. Test: `known_issue_a_follower_that_goes_back_with_its_memory_helps_to_lose_an_entry`.

## `--unconfirmed` takes a false attestation

The folder has the same bytes whether the next leader confirmed that digest or another. So the choice is between losing honest entries and this. Logging the true one beside it would give a session two commitments, which the log exists to rule out. The later run does report the conflict, and the remedy for a notary that signed twice voids both. The same holds for an attestation that a store plants in a damaged object. Test: `known_issue_an_unconfirmed_attestation_that_was_taken_keeps_the_confirmed_one_out`.

## Sessions that were dated ahead hide the lost interval

In run A the copy's last sessions were dated two hours ahead, and the lost history reset log time and logged a proof with a true, earlier date. In run B the log was quiet for two hours before those sessions, and a forger with the lost hosts' keys dates a proof into that gap. The copy and the proof's date are the same in both. So are the proof's index and audit path, since the tree is public and the forger signs its own checkpoint. Only the lost reset differs. So the command refuses, names the dates, and takes `--since` as the root's word. Test: `known_issue_misdated_sessions_hide_a_lost_interval_if_the_true_time_has_passed_them`.

## A lost receipt halts a log whose disk went forward

We suspected a needless halt here. After [a later disk has returned](../docs/spec/log-recovery.md#a-disk-that-goes-forward), `log recover` takes its sessions back, and a receipt of that history still stops the log. By reading, that halt is right: a quorum has signed two trees under one origin, recovered entries have new indexes, and no `loss` entry keeps the other lost sessions from a second commitment. A restore gives the new origin, and ends it.

## A store hides its newest pieces

[The loss of one piece now shows](bugs/newest-piece-vanished-unnoticed.md), and so does that of any that an audit has seen. If all objects since some step are hidden, what is left is, byte for byte, the archive of that moment. Only something that saw more can tell: the archiver, which stores the entries again at its next step, the monitor, or the running log. Test: `known_issue_a_first_audit_takes_an_archive_that_went_back_whole_for_one_that_lags`.

## The first piece of an archive of 0.6.0 is lost

Every signed hash in that archive is of the segments together with that piece's entries. Without those entries nothing can be checked, so sound segments look just like ones that the store has made up.

| Option | Why not |
|---|---|
| Restore the segments by the hashes in their names | The store could then drop a revocation from the middle, or change a commitment, and the root would sign that |
| Recover their bare commitments too | A planted one would keep a true proof out for good, and no proof needs one |
| Search for the damage | [That now mends one bit](bugs/flipped-bit-in-an-unsealed-archive.md). A bad sector takes random digests with it, which no search finds |

Every attestation still comes back, and this release seals such an archive 20 s after its archiver starts. Test: `known_issue_an_archive_without_seals_restores_nothing_if_its_first_piece_is_lost`.

## A POST's end

No archive bears on these, but we looked at them with the rest.

- **A misjudged end.** The borrower must commit before it can read the page, so a pause and an end have the same lengths and times. [Waiting out every pause](bugs/two-bytes-passed-for-close-notify.md) loses more proofs than it saves.
- **A POST with no room for the marker** could go in two records. But a lender then requires the marker's answer, so a server that closed after the page would cost the proof. That trades a wait of 60 s for a loss.
