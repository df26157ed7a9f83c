# Verifying from any language

**The problem.** A lender in Java, Go or .NET had no package, and Java couldn't even construct the Kotlin jar's `Expected`. Running the command for each proof works, but has no limit on how many run at once, and checks every revocation's signature each time.

## One list of options

The 27 options were written in the command, the library and the UniFFI record, with two more copies to convert between them. One macro now lists them, and each of the three expands it.

We considered deriving clap and UniFFI on the library's own type behind features. That links both into a lender's verifier whenever features unify, and moves the record to a second UniFFI namespace. The list also tells which options are files, so the service watches a new one without being told.

## When files are read

| Option | For | Against |
|---|---|---|
| SIGHUP | Usual | A forgotten signal is a missed revocation |
| Polling, or inotify | No cost in a request | A window in which a revoked notary passes; tests must wait |
| `stat` at each request (chosen) | A request that begins after a rename sees the new file | A few system calls beside 13 ms or more of verifying |

Dates are coarse, so two writes of one size can share one. As Git does, we compare the contents of a file that is under two seconds old. The date is the inode's, which `cp -p` can't set back.

## A broken file

Our first plan was the usual one: keep the last good version. But a trust file is replaced because it has a new revocation, so the last good one gives a wrong answer for as long as nobody reads the log. The service answers 503 instead, which is also what a restart and the command would do. The cost is an outage that a rename avoids.

Two kinds of bad file can be read. One is an older `trust.json`, so revocations accumulate for each root. The other is PEM cut between two lists, so their number may not fall. We first kept that number with each template's policy, where a new template would have started from the cut file.

## Who names the template

A proof holds its template, so the service could have found it by hash. A borrower could then answer with any template in the folder, such as that of a smaller loan. The request names it, and gives its values.

## Connections

The nodes' HTTP server cut each connection after 60 s, even in mid-request, and an idle one after 5 s. Go and Java keep idle connections longer and don't repeat a POST, so the service has limits of its own. It reads and drops the rest of a refused upload, since many clients read no answer until they have sent it all. With 50 MB against a limit of 8, both got the 413.

## Measured

`tools/bench/examples/verifier.rs`, in the profile `quick`, on 32 cores under a load of 60 to 120. Verifications for each second of CPU time, library and service:

| Proof | 8 clients | 8 clients, `RAYON_NUM_THREADS=1` | 1 client |
|---|--:|--:|--:|
| A sum in JSON | 58.1, 53.4 | 74.9, 69.1 | 56.1, 53.5 |
| Two linked pages | 61.0, 55.8 | 79.6, 72.5 | 60.8, 54.8 |
| HTML | 16.0, 15.5 | 18.9, 17.6 | 15.8, 15.4 |

A later run with 8 clients gave 74.4, 66.1; 78.9, 65.0; and 17.2, 16.7, of which the least is 82%. The service adds 1 to 4 ms a proof, which includes the report that the library's side doesn't make. We didn't split that further. One core a proof is cheaper, but lengthens each wait, and 40,000 proofs a day leave a service idle. So the default stays.

With `--jobs 2`, 600 requests at once gave 308 verdicts and 292 answers of `busy`. Sixteen uploads of 150 MiB at once gave 4 refusals and 12 of `busy`, with a peak of 710 MiB. No connection was reset.

## Java and the jar

Kotlin hides whatever takes an unsigned type, and Java has no default arguments. Signed types would have broken Kotlin's callers and still left a constructor of 27 arguments, four of them a secret marker. A builder by hand would be a second list of the options. So the build writes builders from UniFFI's own output.
