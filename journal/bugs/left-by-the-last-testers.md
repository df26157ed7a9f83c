# Small bugs that the last testers saw, and that we didn't try to fix

All three have since been fixed, the last with the test `an_offline_revocation_says_to_give_lenders_the_file_after_it_is_published`. The leads below were not followed.

**Found by** models that tested our last fixes. None has a test.

| Bug | Cause |
|---|---|
| A revocation list in the wrong box of the lender's page is forgotten when the next file replaces it, if it is PKCS#7, is labelled `BEGIN CRL`, or is bare Base64 after a blank line | The page sets aside only what it knows for a list by its first bytes |
| A whole shown list is labelled "item 1 of 2" | `web/ui/fields.ts` gives the first finding's scope to the whole field |
| `revoke --offline` says to give lenders `trust.json` at once, and the specification says to do so after `--publish` | The message is shared with the online command |

These leads were seen once or only read, and nobody repeated them:

- The example shows no card if its cookie is gone at a 409.
- If `data_dir` is a new link to another volume, nothing syncs the link's own folder.
- While some replicas have 0.3.0, `log list` exits with 75 whenever it picks one of those.
