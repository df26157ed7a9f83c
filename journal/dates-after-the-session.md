# Dates after the session

**Problem.** The guide's template for income gives a payment's date only a `from`. A model that tested it listed two payments dated 200 days ahead and 9999-12-31, and got a valid proof. Thai years, which are 543 ahead, passed any `from`, and Iranian ones any `to`.

A hidden date is bounded only by the proof's relation, so no check by the verifier can mend a stored proof.

| Option | Result |
|---|---|
| The draft writes a `to` | It is stale the next day, and leaves existing templates open. Not built |
| An input for today | Every lender must fill the template for each application. Not built |
| **The relation takes its upper bound from the session's time** | Chosen. The first session's id has the log's time, which prover and verifier both know before any attestation. Only a check's bound changes, so no reader is compiled anew |

A page doesn't name its zone, and a payment of today in Auckland is tomorrow's in UTC.

| The bound's zone | Result |
|---|---|
| UTC+14 | Built first. It refuses nobody, but at a bank in New York tomorrow's payment counts for 19 hours of each day |
| UTC−12 | Sound, but a balance dated today is refused until noon in UTC, which an author who tries it in the afternoon never sees |
| A zone's name | Prover and verifier would need the same edition of the zone database for ever |
| **The author's `utc_offset`, and else UTC−12** | Chosen. Version 4 demands it wherever the default could refuse a page. Winter's offset loses an hour after midnight in summer, on the safe side |

A `to` in the future doesn't lift the rule, since "until the year's end" doesn't say that scheduled payments count. Only `"future": true` does.

A proof of format 5 or 6 stays valid if it shows its dates and they had come, or if its `to` had. Any other with a `from` is only genuine. One of our own stored samples is such a proof, and its capture gives a valid one of format 7.

**Calendars.** The draft asks if no sample's date is within five years of today. The nearest other calendar in use, Ethiopia's, is seven or eight years behind. Dates of birth raise the question too, and their author accepts it by name. A hand-written test with only `to` starts at 1900, which keeps out Iranian and Islamic years. Ethiopia's can't be told from Gregorian ones by any bound.
