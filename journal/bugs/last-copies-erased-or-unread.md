# A last copy is erased or unread if its folder is unfinished or damaged

**Since fixed,** as [the later entry](recovery-stopped-at-damage.md) tells of `log recover`. What follows is how it stood before. `crates/log/src/store/tests/last_copies.rs` stages three cases, and [a review](../reviews/what-the-log-deletes.md#the-last-cases-staged) lists the options that it rejected.
Another model then read the code for fixes that only keep or read bytes. It ran out of time, so **none of the fixes below was built.**
A third tested [whether refused commitments are recovered](#refused-commitments).

## An unfinished catch-up or backup

`Archive::keep_first` takes segments beyond the head out of the catalog. Their files stay until `Archive::seal` writes others under their numbers.

Moving those files aside would be simple, but is not enough:

- A file's layout and the seed of its checksums are in the catalog, so that must be kept too.
- `check_staged` drops all that was copied, even if only the last segment differs. For an empty replica that is the whole log, and a lying source can cause it again and again.

So keep a segment only when one with another hash takes its number, and bound the total. No signed hash vouches for it, so `log recover` should read it only if the operator names it.

## Batches behind a damaged one, after a power cut

`Journal::append` cuts the last file at its last sound record. If the mark lags, damage looks like a torn write.

The smallest fix in sight is to copy the cut bytes aside first, if a sound batch lies among them. A torn write can leave the same bytes, so the copy must raise no alarm, which rules out `unchecked/` and `lost/`.
Copies need a bound, and a full disk must not fail the append because of one. They are of use only with the reader below.
The third model left this too: it changes the first write after every power cut, and there was no time to simulate it.

## `log recover` at damage

`LostSource` opens a folder as a replica does, and applies its batches in order. A damaged snapshot fails the opening, and `files::records` ends at a damaged batch.

Later records could be found by their checksums. But batches also hold entries that the log refused, and only the ledger at that position tells which.
The root would then be offered a refused commitment, while the accepted one may lie in the damaged batch.
The command must still fail afterwards, since success is taken as leave to remove the folder.

## Refused commitments

We suspected that `log recover` takes back refused commitments, since `LostSource` reads `unchecked/` and `lost/` without judging them.
That is wrong for a sound ledger. `salvage::accepted` judges the batches before they are written there, and a kept folder's own batches are applied to its ledger.
`no_refused_commitment_is_kept_for_recovery` and `a_recovery_takes_no_commitment_that_its_batch_holds_and_the_log_refused` show both.

**It is right if a read of the ledger fails while the replica copies its last batches.** `accepted` then keeps every entry from that batch on.
In the test that has since become `a_damaged_ledger_keeps_no_refused_commitment_for_recovery`, a session's commitment lies in a damaged segment, and `LostSource` gives its refused rival.
The test ends there. By the rules in `judge`, the log takes that rival only if it has lost the accepted commitment and hasn't recovered it yet. So name lenders' proofs before folders.

| Option | Why not |
|---|---|
| Drop the batches that can't be judged | They may be the last copy of confirmed entries |
| Judge them in `LostSource` | The lists lack the batches' times, and the ledger that could tell is the damaged one |
| Mark them as unjudged, and recover them only at the operator's word | The likely fix, but it needs a new stored form and a new option |
