# Review of the borrower's flow

Model-reviewed while writing a second host for it, by a model that didn't write `crates/flow`. Read: `bank.rs`, `counts.rs`, `login.rs`, the machine but for `reviewing.rs`, and the package's `gate.ts` and `flow.ts`. Not read: `driver.rs`, most of `ask.rs`, and the screens.

## Fixed

**An arrival during a pause was ignored.** If an app can't store its parcel, it sends `failed`, which began a pause while the delivery was still under way. Its `delivered` was then dropped, so the borrower was told that the proof hadn't arrived, and it went twice. See [the bug](../bugs/proof-delivered-twice.md).

**A `repeatable` POST left the device without a press,** to try a login or explain a refusal. The device now makes only GETs. A form that the bank's page posts counts as the login, if it is the template's request. The price is that a template of only POSTs can't tell a lapsed login from a blocked relay.

**An expired parcel stayed on the disk** until a good ask came. Any flow now deletes it, at its start and while it runs, and so does the app's start.

**`LOGIN_PATHS` was a list of words,** which also decided when counts were cleared. A template now declares `login_posts`. We rejected taking any POST for a login: analytics and a rolling cookie would then clear a count.

## Left to the host, or open

- A refused ask causes no `wipe`, and nothing runs between flows, so a killed app's login would stay until the next good ask. The React Native package deletes its cookies at the app's start.
- `is_by_stranger` needs `Sec-Fetch-Site`, which an app never sees. The package withholds the initiator after a visit to another site, and reports a redirected script's request as 302.

## Found sound

- **Forged reports.** A sighting needs a host and port of the template's. Its id, address, headers and body are bounded, and so is their number. A forger in the bank's page can raise `submissions` and invent a credential, and so clear the counts of values beside it, but only after the borrower was told to log in afresh, and it can already use the login.
- **The counts' exceptions.** `hidden` skips every header's hole, but `login_parts` brings back all that aren't the browser's own. A customer's number is skipped only beside a login: as the sole or a guessable secret, it is a login part. A short credential is hashed without its site.
- **The gate.** Held messages are copies, not views of the module's memory. A close waits behind them. `hold` would reopen a shut gate, but the machine drops the prover's news once it has wiped.
