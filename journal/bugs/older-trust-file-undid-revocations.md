# An older trust file undid revocations in the service and the lender's page

**Found by** a model that tested the clients, and for the page one that reviewed verdicts.

**How it showed.** `verify --serve` refused a proof signed by retired replicas, and accepted it once an older file was put back. A lender's page that was built anew forgot the files that the officer had added.

**Cause.** The service carried over one of the three fields that refuse proofs. The page stored added files under the built-in file's date.

**Fix.** Both use [the one merge](../merging-trust-files.md). The page keeps added files under one name, and still finds those that earlier builds stored.

**Cost.** A new build no longer clears a wrong file that an officer added. Clearing the browser's data does.

**Test.** `an_older_file_brings_back_no_former_replicas_and_no_former_roster` in `crates/cli/tests/proofs/service.rs`, and "a page that is rebuilt with another trust file forgets no added revocation" in `web/test/lender.test.ts`.
