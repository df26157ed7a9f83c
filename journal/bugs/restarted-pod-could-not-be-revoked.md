# A leased notary that had started hundreds of times could not be revoked

**Found by** a model that tested the operator's tools.

**How it showed.** `revoke --name` said that no key of that name was known, and replicas reported hung disks.

**Cause.** For each start, one disk job decoded a whole sealed file.

**Fix.** Each job reads one file, takes all of that name's certificates from it, and decodes only leaves that have the name. The answer still takes one reading for each file with a start, so several hundred cold files can outlast the command's 10 s.

**Test.** `every_start_of_a_name_is_listed_though_it_had_thousands_in_sealed_files`.
