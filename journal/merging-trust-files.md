# Merging trust files

Three places joined two trust files, each in its own way, and each dropped something. `Trust::merge` now names every field, so a new one can't be left out.

Revocations and rosters only add up. The hard part is a replica that has two dates, because a date moves both ways. It moves back when the operator's clock was ahead, and forward when a restore has let the key sign again or a proof was recovered.

| Rule | What goes wrong |
|---|---|
| The later date | A file from a fast clock revives the keys |
| The earlier date | A recovered proof is refused until the service restarts |
| That of the newer file | A fast clock dates the file too |
| **The earlier, moved up to the latest proof that the other file knows** | Chosen. It needs no clock and no order, and no honest proof lies beyond it |

Dates aren't signed. So the lender's page still checks a proof against its built-in file alone, and against that file merged with each added one. An added file can then loosen nothing, and a new build can move an old file's date.

A merge can't forget a date. `revoke --publish` does that afterwards, for keys that a restored log lets sign again. A service that had the date refuses proofs that only such keys signed, until the log has shut them out again and the new file is loaded.
