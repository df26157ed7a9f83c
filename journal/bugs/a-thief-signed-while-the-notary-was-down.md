# A thief who signed while the notary was down raised no alarm

**Found by** a model that read the list of known issues against the code.

**How it showed.** With the notary stopped, a copy of its identity registered a signing key. After the restart, `foreign_keys_total` stayed at zero.

**Cause.** The notary compared the log's count of its keys only with what the same process had seen.

**Tried, in 587c2e66.** It stores the count before each registration, and compares at its start.

**Cost.** One synced write for each rotation. A folder that is put back from a backup raises one false alarm. So does a spell on 0.6.0, which registers keys without writing the file. The log shows those just as it shows a thief's.

**Taken back.** That breaks the promise that a notary writes no file: `a_notary_writes_no_file_and_nor_does_a_relay` failed, since a notary that may write none died at its start. With the false alarms, that is worse than the bug, which stays open.

**Test.** `known_issue_a_thief_who_signs_while_the_notary_is_down_raises_no_alarm`.
