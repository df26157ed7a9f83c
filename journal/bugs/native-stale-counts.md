# A native flow could forget a login's lost sessions

`BorrowerFlow` takes the stored counts when it is made, but takes its turn only when it is run. An app that made a flow before the last had ended, as on recreating an activity, gave it old counts. That flow sent a spent login again, and overwrote the newer counts. Each time, a notary could test more guesses. The manual told apps not to do so, and nothing enforced it.

A Kotlin test found it: it spends a login in cancelled flows, and then runs one with the counts from before. The process now keeps the counts that it last stored, beside their hashes, and adds them to those that a flow is given.
