# The last changes before 0.6.0: a model's review

By a model that wrote none of the code. It read the product's changes from e556fa50 to dbc36d4a. It compiled nothing, and ran only `template check`. It didn't read the new fuzz targets. The findings describe those commits.

**No POST leaves before the tick, no guess goes uncounted, and the changes to the cryptography keep its bytes.**

## Found

| Severity | Finding |
|---|---|
| Medium | The approval shows a POST as the template spells it, but the page's POST is matched once decoded. So an author can write `pay` as `\u0070\u0061\u0079`, or put 20,100 spaces first, after which the extension folds the rest under "Show more". `template check` accepts both. The warning and the tick remain |
| Low | A GET that names an action, such as `?_method=POST`, is sent again with no approval if the page has made it |
| Low | A stranger with no ticket can make a notary or a relay write 100 lines a second, and so use up the ration for honest borrowers' refusals. Strangers have since been given 10 of their own. A relay's lines for admitted connections have no ration |
| Low | After handshakes that fail, a notary waits up to 1.5 s before it dials that replica again, or 6 s if it was turned out. Open connections are unaffected |
| Low | The example takes any field's `at_least` of 5,000 for funds. It has since been made to read only `balance` |

The first is mended: the screen has the body as it is compared, decoded and without padding. [The page on POSTs](../../docs/spec/posts.md#why-a-read-cant-become-a-payment) lists the second as open.

## Are the tests as strict?

| Test | Against e556fa50 | Against 0.5.0 |
|---|---|---|
| The notary's `link_tests.rs` | More cases, with the same limits | **Two cases that passed are expected failures:** without a stated rate, a wait of 5.21 s against 5 on 100 Mbit/s, and a session of 33.7 s against 25 on 40. Both have since been [mended](../link-window-reopens.md) |
| `fleet-sim` | The tests of unstated links are back | Two limits are still looser. Waits after a burst must be usual from about 132 s, not 125. Beside a lost region the p99 may be 4.54 s, not 3.5, and the old limit is an expected failure |
| The fault `lose-every-disk` | A lost commitment's share may leave until the restore, not only for 1 s. But that commitment must now be found on a quorum of the destroyed disks, which tests promise 1 more directly | New |
| `.ci/timing` | The same sessions and kernels, with one accepted place fewer | Not compared |

Promise 5 had an exception that 0.5.0's lacked, for a `bandwidth_mbit` that is too high. It has since been dropped. [In a trial](../link-discovery-restored.md#a-rate-that-is-stated-too-high) 0.5.0 missed it too.

The phone's benchmark now starts its cold wait when the consent's button works, up to 0.5 s later than it did. Earlier cold figures can't be compared with its new ones.

## Read, with nothing found

- **The approval.** Retries, pauses, another account and a failure under the screen each ask again. Rehearsals are GETs, and no redirect is followed. A cursor or a listed id no longer replaces a value that was judged.
- **The cryptography.** The base OTs' pads keep their order. The single tree's repair picks the same node, with no branch or address from the path in its source. AES's wiring is only shared.
- **The flow.** Counts go unstored only if neither the host nor the flow has a row. A rehearsal is dropped only for an answer that already sufficed. A dial takes over only an unopened socket to the same address.
- **Attempts' ids.** A tag is logged in hexadecimal, and two can't be linked without the id. No report has the id of a try that could tell of a bound.
- **The log.** Appends keep their order and calls their bound. A status shares only the other seats and the level, for 10 ms.
