# Our own download cost a POST its marker

**Symptom.** `bench --only tls13 --link 2/10/100/1000 --method post --end ignore --request 900` waited a minute more in three runs of five. So did any POST whose server split the marker's answer into several records.

**Cause.** The rehearsal's answers queued behind the set-up's bulk, and its limits ran meanwhile. A session then gave it only 0.5 s. And the answer was recognised by one record's length.

**Fix.** A limit passes only if no session of the client downloaded during it. A session, which downloads nothing while it waits, gives the rehearsal 5 s. The answer is recognised by its first record's length and its whole length on the wire. Five runs took 13.7 to 14.8 s, against 12.9 with a server that closes.

We wanted to delete the rehearsal's limits, but only silence shows a server that drops the second request. Deleting the marker would make every undeclared POST at an open server wait a minute. Where no marker helps, a template can now declare `ends_after_silence_ms`.
