# A second gzip member's label had no consent

**Found by** a model that tested consent with canaries.

**How it showed.** A document came in two gzip members. The second's file name was in the proof, and in no item of consent.

**Cause.** `gzip_label` read one header, while inflating reads every member.

**Fix.** It walks all members, within the limit on a body's size.

**Test.** The canaries in `crates/proof/src/tests/shaped/canaries.rs` now include a second member's label.
