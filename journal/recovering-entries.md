# Taking back what the log lost

Until 0.4.0 a lost entry stayed lost. `log check` called its honest proof `not_logged` for good, and nothing kept a session whose
commitment was lost from getting a second one in the next 15 minutes. With clocks that had been ahead, a lost proof
[could even be refused](dated-retirements.md). [The specification](../docs/spec/log-losses.md) has the rules that replace this.

## Where the lost interval is kept

| Option | Why not, or why |
|---|---|
| In the epoch's record, which has the copy's end and the operator's clock | A seat that is given up loses entries too, and has no such record. The operator's clock is also the wrong bound: if it is ahead, no session is taken until then, and if the record is signed a day early, a day's sessions lie outside |
| A field of the snapshot | It changes a stored and sent format, which 0.4.0 must read during an upgrade. An audit couldn't check it |
| **An entry that the first leader appends** | Both causes share it, its times are log times, and an audit applies the same rule. The bound is read from the index of keys, once after a start |

The first draft read that index when the ledger opens. A damaged index would then have set the whole folder aside, where today one file is copied again.

The first draft also took `to_ms` from the usual time of a batch. A new leader that has heard no other clock yet carries log time on from its
copy's end, so the interval after a restore from a fresh backup could have been empty. The entry now waits for a quorum of clocks.

The `loss` entry isn't signed by the root. A stolen leader's key could log one, which fails the sessions under way, as that key can anyway.
It can't date it in the future.

## What is logged again

| Option | Why not, or why |
|---|---|
| The ordinary entries, past the window | Nobody could tell them from entries that were logged in time. They need their key's registration, which makes a key active whose retirement may be lost too |
| One entry for a whole session | The index has one row for an entry, and a commitment alone must be recoverable |
| **Two entries that stand for the originals, each signed by the root** | The index files them under the same session, so the rule of one commitment needed no change. The attestation carries its key's chain |

The replicas don't check the interval. The root may declare any, so that check would bind nobody, and each recovered session's date is on record.

## Proofs that are dated after the loss

The proof that started this was dated five hours after the restore that lost it. To the byte, that is also what a thief makes
with a notary's key and retired replicas' keys, and recovering it moves the dates that stop that thief. No rule can
take one and refuse the other, so the root's holder must say `--until`. Dropping the dates would have let both in.

A thief can also date a forgery inside the interval. The command refuses it if a signer was shut out before the loss, which is why the
leader reports how many revocations came before each. Keys that were retired *during* the lost interval can't be told apart that way.

## The receipt's second version

A receipt had no version, and sits in every format of proof and capture. Only its list of signatures needed more, and a valid list is
never empty, so an empty list now announces a tagged variant. Epoch 0 keeps its bytes, and no proof format changed.

| In the variant | Why |
|---|---|
| The epoch's number and 8 bytes of its record's hash | With the number alone, an operator's folder from a backup could give two trees one origin |
| Not the whole record, of about 130 bytes | A lender gains nothing: a quorum that would invent an origin can as well sign a private tree under a real one |
| A roster's number, under which the root's signature on each certificate is checked | Going from three seats to five and back gives certificates that look alike. A list of keys in a record wouldn't survive the replacement of one replica |

The variant costs 12 bytes.
