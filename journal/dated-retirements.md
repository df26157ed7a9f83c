# When the keys of replaced replicas stop counting

A retired replica's key must go on vouching for the receipts that it signed. Until release 0.4.0 nothing said when that
ended, so the old keys of a majority of seats could sign for [a session of any date](bugs/retired-keys-sign-any-date.md).

## Where the date is

`revoke` writes it into `trust.json`, under `shut_out`, once it has the log's receipt for the revocation. It is the latest
of the log's time, the operator's clock and [any logged proof's date](bugs/shut-out-dates-and-wrong-clocks.md). The file
keeps that last one apart, as `latest_session`, since a clock's word may be taken back and a proof's may not.

| Rejected | Why |
|---|---|
| A time in the root's signature | The root may sign offline, and a retirement may be held back for days while the replica goes on signing. A second signature afterwards needs the root key again, and replicas of 0.3.0 couldn't read it |
| The file's `issued` | Each `revoke --publish` moves it forward, so a thief could always sign for the present |
| A time at which the successor began | A seat's new key often runs before the old one is retired, and certificates have no date |

The root doesn't sign the dates. They can only refuse a proof, and each of a lender's files has its say, so a forged file
gains a thief nothing.

Lenders on 0.3.0 refuse a file with a field that they don't know. So dates are first written when there are enough old
keys to make a quorum. That loses nothing, since every such quorum has the key that left last, or a later one.

## Why one signer in its seat was enough

Release 0.5.0 [takes the stricter rule after all](bugs/retired-key-adds-up-with-a-stolen-one.md), and dates every key. This was the earlier reasoning.

The obvious rule refuses a receipt if *any* signer had left. It would refuse honest proofs. An operator retires a
replica, and restores the log from last night's backup before the seat has a new key. The restored log doesn't know of
the retirement, so that replica starts and signs beside the others until `revoke --publish` has run, or longer if the log
needs it. Nothing in the fleet can prevent that: only the operator's folder still knows. A lender who has yesterday's
`trust.json` then gets the same bytes as from a thief who has the old key and enough keys that are in use.

A log can lose a minority of its seats to retirement, and no more. So after such a restore every quorum has a signer
that isn't retired, and all the others may be. A receipt is therefore refused if *all* its signers had left, and no
stricter rule spares every honest receipt.

## What remains

- A proof that was dated further ahead than the hour, and lost before `revoke` saw it, is refused until
  [`log recover`](recovering-entries.md) moves the dates.
- Old keys can sign for a session up to an hour after the last of them left. A lender's limit on age ends that a day
  later. The hour allows for clocks that had been ahead, in a proof that a restore has since lost. If the log holds a proof that
  was dated further ahead, before a `log reset-time`, old keys can sign up to that date.
- A fleet whose *majority* runs on old keys again is just what the thief sets up, so its new proofs are refused by lenders
  who have the dates. That takes hosts that were restored with their keys, or hosts that were retired while they were cut
  off and went on serving. `revoke --publish` drops the date of each key that the log lets in, and sets a later one when
  it is out again, so the next `trust.json` accepts those proofs of the restored log.
- Keys that were retired under an earlier release get the date of the first `revoke --publish` under this one.
