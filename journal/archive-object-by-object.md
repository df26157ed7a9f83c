# Reading an archive object by object

In 0.6.0 an archive was a chain: segments, then pieces, and signatures only in the pieces. Any broken link cost all that came after it, and the loss of the first piece all that came before it too.

## What ties a segment to a signature

| Option | Why, or why not |
|---|---|
| Keep one piece for each segment | A step that catches up has no checkpoint at a segment's end. Its piece comes after all its segments, so a killed backup would still leave them bare |
| Trust the hashes in the names | A store could then make up a log |
| A seal: the step's checkpoint, and the segment's audit path in it | Chosen. It is about 2 KB beside the segment's keys, and costs one question to a replica. It can be stored before the segment, and stops a lying replica at once |

A piece got the peaks of the tree before it, under 1 KB, as a second record that 0.6.0 ignores.

An attestation can't be recovered without the certificate of its key, so one lost registration would have cost every later attestation by that key. Copying each piece's keys into it would take 200 certificates twice a second in a full fleet. Each registration is copied once instead: into its segment's seal, or into the next piece.

## What a restore believes

The first idea was to have a quorum sign the whole restore point. That changes the replicas' protocol, and does nothing for stored archives. It turned out that a new epoch needs none of the unsigned part. Its seats are the signers' roster, its term comes from the clocks at the first start, and the last session tells log time to within seconds. So a restore derives all three.

That has a cost: the lost interval of a quiet log begins at its last session, and not at its last backup. It also has two gains. Any beginning of a history can be restored, down to an empty one, so a damaged archive always gives a log to recover into. And a quiet log needs no piece each minute for its time.

## Entries that no checkpoint vouches for

In a damaged object only an attestation's own signature is left. A store that works with a cheating notary could plant one. Requiring `--unconfirmed` would stop that, but would make every flipped bit need a flag that can't be undone, and a damaged data folder needs none. So they are taken, after every proof and every signed source, where a rival shows as a conflict.

## Exit codes

`--compare` and `--fetch --describe` still exit with 0 on a copy that is cut short, and say `cut_short`, because the restore has to go on from it. `log recover`, whose 0 lets the operator delete the archive, exits with 1.
