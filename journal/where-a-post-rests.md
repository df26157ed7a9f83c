# Where a POST rests

## The problem

A POST leaves at least a second after its [rehearsal](end-of-response.md#the-marker), in case the bank limits requests by the second. The session slept through that second before its key exchange, so a POST took 2.5 s where a GET took 1.4. At a bank that stays open it took 3.4 s.

## What changed

The figures are what each change should save on 20/100/40, counted from the timeline. They were timed only together.

| Change | Saves, s |
|---|--:|
| The rest comes after the notary's check, just before the request leaves | 0.85 |
| It counts from the last answer, and not from the end of the silence after that | 0.25 at an open bank |
| A rehearsal follows a refusal that points to TLS 1.3, without waiting for the survey's second round | 0.08 |
| The second connection's handshake runs while the first is watched for a close, and ends that watch | 0.2 at an open bank |

A notary that fails during the rest is noticed, so the request stays unsent. That counts against the login, as any failure after the key exchange does. A bank that closes 80 ms or more after its answer now gets the rehearsal's other two requests, where it used to have 250 ms.

## Not built

| Option | Why not |
|---|---|
| Count from when the rehearsal was sent, or take a round trip off its answer's time | It saves about 50 ms. But a lost packet or a queue would shorten the true gap, and a 429 loses a POST for good |
| Send both requests at once, without the lone one | A bank that closes would get two requests ahead of the POST in place of one |
| A shorter silence after the marker's answer | It guards against a page whose own record looks like that answer |
