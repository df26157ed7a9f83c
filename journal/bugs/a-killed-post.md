# A POST whose run is killed

## The problem

A POST can't be sent twice. `prove` kept its capture through every failure that it lived to report, but only in memory. A kill lost it, and so did Ctrl-C, even at the question about consent. The likeliest Ctrl-C is the worst: the page has come, the bank stays open, and the spinner shows nothing for 60 s.

## What can be made durable

| From | To | Who has what the proof needs | Can it outlive the process? |
|---|---|---|---|
| The request | The release | The borrower's connection to the bank, and both parties' state | No |
| The release | The borrower's last message | The borrower has the keys, and the notary still has to check it | No |
| That message | The attestation | The borrower's recording, and soon the log | **Yes, if the recording was synced first** |
| The attestation | The proof on disk | The borrower | **Yes** |

So the recording is now synced just before the last message, and again with its attestation. `disclose` asks the log for one that is missing. A signal needs no durability at all, since the process can finish its session first.

## Options

| Option | Verdict |
|---|---|
| Sync after the attestation only | It leaves a round trip and an append, which is up to 0.5 s across regions, and 10 s behind a notary that has frozen |
| **Sync before the last message too** | Chosen. Two syncs of a file and its folder, only for a request that can't be repeated. The first also saves a proof whose notary and log were out of reach for longer than `prove` waits |
| Sync beside that message | It would save the first sync's time, and leave a window as long |
| Resume a session after a kill | Not built. The borrower would write megabytes of the joint computation's secrets to disk, and the notary would hold a session for someone who has left. A state that can be loaded twice can also be rewound, which the engine's types exist to prevent. And the bank's connection dies with the process, so it would help only between the page's end and the last message: two round trips, unless the bank stays open |
| Let Ctrl-C finish the whole proof | A template could then send another POST after its user had said stop |

The notary can time the first sync. So it happens whatever the page says, and a capture of a 401 is deleted only after the hang-up.

The keeper now hears from the session itself. It used to hear from the two callers above it, after a diagnosis that could take seconds.
