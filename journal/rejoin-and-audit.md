# An audit that forgets

## The problem

With [sealed segments](sealed-segments.md), the audit kept a whole copy of the log, and resumed only if it was given `--state`.

All figures here are from five replicas on 4-core virtual machines of their own, with the load of 2,000 attestations a
second on a sixth and the audit on a seventh, of 8 cores. Their traffic went through tunnels on shared hosts. With nothing
else going on, a receipt's p99 drifted between 13 and 43 ms within minutes, so each is compared with the minutes around it.

## What an audit must keep

A verdict can need any old entry: a key may be years old, and after a reset of log time an old session's id is good again.

| Option | Disk at a billion entries | Why not, or why |
|---|--:|---|
| A whole ledger | 148 GB | What we had |
| An index of sessions, with each commitment's digest | 32 GB and more | Grows as the log does, and needs a format of its own. Not built |
| Sessions of 15 minutes, and a new audit from the start after a reset | Small | A reset would cost hours, and lose the tie to earlier audits. Not built |
| **A ledger that deletes old segments, and fetches one again when it needs it** | 155 MB and the index of keys | Chosen |

The catalog already held each segment's hash and the times of its sessions, and a replica could already mend a segment from
another's copy. So the hash stands in for the segment, and the judge asks the same questions as before. The format didn't
change: an older folder shrinks at its next audit.

The price is that the folder no longer shows what the log held before somebody changed it, only that it was changed. And
an audit that begins in a busy hour fetches again the segments that registered the keys in use: with hourly keys, at most
an hour's entries for each run.

My first version failed its test, since writing a segment reads the active keys of the one before, which was gone too.
Nothing reads that list in an old segment, so one that is fetched again gets an empty one.

The state is now kept by default, in the user's state folder and under the root key. A folder beside `client.toml` would
often be read-only. A user with no home that can be written gets an error that names `--state`, since falling back to a
temporary folder would silently lose the tie to the last audit.

## What the final runs showed

These figures are from five replicas on 4-core AMD EPYC virtual machines of their own, at 2,000 attestations a second, with
the audit on one of 8 cores. A path between two machines carried 60 to 100 MB a second. Each p99 is of 5 s, and the table
gives the least and the greatest. The hosts were shared, and the usual p99 drifted by a factor of two within minutes. The
last column is extrapolated.

| Entries | 13 to 14 million | 34 million | 100 million | A billion |
|---|--:|--:|--:|--:|
| Disk, GB | 2.0 | 5.0 | 14.8 | 148 |
| Scrub, entries a second | 315,000 | 290,000 to 320,000 | 313,000 to 323,000 | 53 minutes a pass |
| A first audit, s | 174 | 369 | 1,121 | 11,000 |
| Its peak memory, MiB | 222 | 230 | 201 | 230 |
| Its folder afterwards, MiB | 156 | 160 | 184 | under 1,000 |
| A receipt's p99, ms | 15 to 25 | 16 to 24 | 19 to 24 | |
| During a scrub | 16 to 22 | 20 to 31 | 15 to 23 | |
| During a first audit | 16 to 23 | 16 to 28 | 14 to 39 | |

The audit of 100 million took 1,121 s in 201 MiB, and its folder was 156 MiB on the way.
It checks 90,000 entries a second on 8 cores, of which the signatures' pool takes half.

An audit's 23 ms against 8.5 had been measured on the replicas' own machine. I changed nothing in how replicas answer it. Over
218 periods of 5 s in the long audit, the median p99 was 20 ms, against 15 to 24 just before and after. The worst two were 37
and 39, which is more than twice the usual of the audit's start. The hosts alone gave 43 earlier, so I can't tell whose they were.

To take the hosts' noise out, we ran `log-load --entries 33000000 --rate 2000 --rounds scrub,steady,steady,wipe,steady,audit,steady`
once on one idle machine, with the released log. The four steady rounds had p99s of 3.43 to 3.67 ms. The scrub had 3.51
and the audit 4.20, so at most 1.2 times the usual. The audit shared that machine, so sharing alone doesn't explain the earlier
23 ms. That machine was also busy with other work, and the audit has changed since.

## A damaged folder of 0.2.0

One flipped bit in a fjall manifest did abort the conversion: fjall asked for 141 GB for a list whose length it hadn't
checked. Tables end in such a list too. We now compare a manifest with the checksum that fjall writes and never reads, and
bound a table's count. A test flips a bit in each byte of one manifest and of one table's end. A length in fjall's journal
can still ask for up to 4 GB, which a machine with less may refuse. Checking that would mean parsing the journal ourselves.

The `replica_folder` fuzz target compiled unchanged, and ran 20,027 inputs in ten minutes without a finding.
