# A jump of under a minute by most replicas' clocks misdated sessions

**Found by** a model that tested the promises under wrong clocks.

**How it showed.** Most replicas' clocks jumped ahead by less than a minute, and 33 sessions were misdated by that much.

**Cause.** [A notary's second opinion](clocks-jump-ahead.md) allowed a minute.

| Option | Why not, or why |
|---|---|
| Allow only 5 s | A lone notary, or most of a fleet, would stop for clocks that drift apart, or after a pause of its machine |
| Notice the leap by the monotonic clock | A pause looks the same, and a notary that starts later has seen none |
| **From 5 s on, stop if most notaries share the own clock's time** | Chosen |

**Fix.** A notary that is over 5 s from log time reads the others' clocks, and dates no session before it has them. It stops if most live notaries, and at least two, are within 2.5 s of its own clock.

**Cost.** A fleet also stops if most of its notaries share an error of over 5 s, as those on one host would.

**What stays.** A lone notary still follows a jump of under a minute, and so do notaries whose clocks differ among themselves.

**Tests.** `two_notaries_stop_for_a_leap_of_under_a_minute` in `crates/cli/tests/notary/clocks.rs`, and the test in `crates/notary/src/clock.rs`.
