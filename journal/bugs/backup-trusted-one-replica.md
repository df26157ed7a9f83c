# A backup took log time and the members on one replica's word

**Found by** a model that reviewed the code.

**How it showed.** By reading. A replica with a stolen key could have given a backup a far later time, a huge term or other members, and a restored log would have started from those.

**Cause.** A checkpoint's signatures cover only the entries.

**Fix.** A quorum of seats must show the same members, a time within a minute, and no lower term. With `--replica` the operator has chosen whom to believe.

**Cost.** Two more requests to each other replica for a backup.

**Test.** `a_quorum_must_agree_on_what_no_signature_covers` in `crates/log/src/store/backup.rs`.
