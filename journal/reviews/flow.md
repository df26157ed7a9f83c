# Review of the borrower's flow

Model-reviewed while writing a second host for it, by a model that didn't write `crates/flow`. Read: `bank.rs`, `counts.rs`, `login.rs`, the machine but for `reviewing.rs`, and the package's `gate.ts` and `flow.ts`. Not read: `driver.rs`, most of `ask.rs`, and the screens.

## Fixed

**An arrival during a pause was ignored.** If an app can't store its parcel, it sends `failed`, which began a pause while the delivery was still under way. Its `delivered` was then dropped, so the borrower was told that the proof hadn't arrived, and it went twice. See [the bug](../bugs/proof-delivered-twice.md).

## Left to the host, or open

- A refused ask causes no `wipe`, and nothing runs between flows, so a killed app's login would stay until the next good ask. The React Native package deletes its cookies at the app's start.
- A parcel is deleted only by a later flow. "A day at most" bounds its delivery, and not its time on the disk.
- `ask_directly` and the rehearsal may send a `repeatable` POST from the device without a press. "Never twice" holds for restarts after a sleep or a change of network only.
- If such a rehearsal is accepted in the background, it isn't tried again on return. The borrower has to say that they have logged in.
- `LOGIN_PATHS` is a list of words, and its comment says that a wrong guess costs only time. It also feeds `is_afresh`: at a bank whose script posts the login to another path, a device's cookie keeps its count for the day. That errs towards refusing.
- `is_by_stranger` needs `Sec-Fetch-Site`, which an app never sees. The package withholds the initiator after a visit to another site, and reports a redirected script's request as 302.

## Found sound

- **Forged reports.** A sighting needs a host and port of the template's. Its id, address, headers and body are bounded, and so is their number. A forger in the bank's page can raise `submissions` and invent a credential, and so clear the counts of values beside it, but only after the borrower was told to log in afresh, and it can already use the login.
- **The counts' exceptions.** `hidden` skips every header's hole, but `login_parts` brings back all that aren't the browser's own. A customer's number is skipped only beside a login: as the sole or a guessable secret, it is a login part. A short credential is hashed without its site.
- **The gate.** Held messages are copies, not views of the module's memory. A close waits behind them. `hold` would reopen a shut gate, but the machine drops the prover's news once it has wiped.
