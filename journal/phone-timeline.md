# Where a slow phone's wait goes

## The problem

The wait from the login's end to the review should be at most 1.0 s. On a quiet machine it [was 1.3 s](native-prover-in-apps.md#results) with the native prover, and 7.2 s in a WebView. From the consent to the proof, the native prover should take at most 3.5 s, and had only been timed as a development build.

We guessed that both provers were short of arithmetic. `--timeline` showed that the native one mostly waited for its host. Each question to the host is a round trip through a slowed JavaScript thread, of 20 to 100 ms here, and a dozen or more came in a row.

All figures here are from a machine at a load of 150 to 350, so they show shares, and not what a quiet one gives. [The commands](../docs/spec/phone-package.md#timing-a-slow-phone) are in the manual.

## Changes

Each time is that stretch of one timeline before the change, and of one after all of them. None was timed by itself, and only the second timeline had a release library.

| Stretch | Change | Before, s | After, s |
|---|---|--:|--:|
| From the page's first report to its script's answer | The cookies of several reports are read at once. The events keep their order | 0.29 | 0.15 |
| From there to the login's being handed over | No rehearsal if the bank's own script made the request while the cookies were read. That also spares the bank a request | 0.35 | 0.14 |
| From there to the count's being stored | One store in place of three, since no counts are written over none. One round trip for it in place of three. The native prover gives all its messages at once | 0.31 | 0.10 |
| From there to the review: four round trips of 70 ms, and drawing | | 0.90 | 0.59 |
| From cold: from the consent to the first dial | Sessions are prepared at the consent, and not once the login page opens. On Android a wipe of storage lies between | 1.7 | 0.06 |
| From cold: from opening the bank's page to its request | The unseen page for rehearsals starts 2 s after the bank's has come, and not beside it. This was the worst gap | 3.8 | 1.7 |

A session can now fail before the bank's page has opened. That page would then have covered the failure's screen, so the flow raises its screen again.

**The cold benchmark's clock started too soon.** A screen's buttons don't work for 0.5 s, and up to that much was counted before the borrower could consent. Both columns below start when the button works.

## Results

"Before" is e556fa50 with a development library, and "after" is 2023e205 with a release one, so the columns differ by more than these changes. They ran in turn, on four cores that other programs also used. Runs are in their order.

| Seconds | Before | After | Target |
|---|--:|--:|---|
| Native, from the login's end to the review | 4.64, 2.20, 2.43 | 2.87, 2.73, 2.35 | 1.0: **missed** |
| Native, from the consent to the proof | 9.00, 11.83 | 4.44, 6.36 | 3.5: **missed** |
| Of that, after the bank's first answer | 3.65, 6.02 | 2.59, 2.95 | |
| In a WebView, from the login's end | 17.4 | Not timed | 1.0: **missed** |

The cold wait has halved. The first row shows no gain: the load decides it. The timelines above had six cores, where the wait went from 2.15 to 1.17 s, in one run each. Two later runs on four cores, at a load of about 80, took 2.02 and 1.35 s, and one of the earlier build then took 1.58. **Nothing was timed on a quiet machine.**

One cold timeline still had a rehearsal, since the cookies overtook the headers of the script's request. Its page then took 2.3 s to start. So the host now tells of earlier reports first, and the flow stops waiting for a rehearsal once the bank has served its own script. That is e2cbc24e, which wasn't timed.

## The roofline

**The native prover,** from the login's end, needs the bank's page (35 ms), its script's request (70), and four round trips (280): the tag, the request, the commitment and the attestation. That is 0.39 s. Chromium took another 0.25 s to show the page and run its script, and the rest is ten or so round trips to the host. In the benchmark each passes through DevTools and the browser's own slowed process. We don't know what they cost on a phone.

**From cold,** half of the wait comes before the bank has been asked for anything: 0.5 s for Chromium to delete its storage, and 1.7 s to open a desktop window, which stands in for a WebView. The session's download is over by then. The handshake takes 0.9 s, since nothing announces this login.

**A WebView can't reach 1.0 s with this protocol.** This is its prover's one thread in an unslowed profile (`perf`, with V8's `--perf-basic-prof`), for the 4 KB request:

| Step | Work, s | Slowed, s | Must also wait for |
|---|--:|--:|---|
| Loading the module, before the consent | 0.15 | 0.6 | |
| Preparing, from the consent | 2.0 | 8 | 11.6 MB, or 3.1 s, meanwhile |
| The handshake, from the password | 0.46 | 1.8 | About 15 round trips, or 1 s, and 2.3 MB |
| From the login to the review | 0.4 | 1.6 | Four round trips |

The bank's check hides 1.5 s of the handshake. So about 3 s remain even if the session is prepared in time, and the last row alone is over the target. If it isn't prepared when the password is sent, the whole handshake follows the login, which gives 7 s and more. The benchmark leaves 11 to 13 s for those 8, which on a busy machine is too little. Two fifths of the preparing is bitsliced AES and its transposes.

| Not built | Why not |
|---|---|
| Warming the module during the consent | Unoptimised code took 0.13 s of the preparing, and 0.06 of the rest. Chromium's own code, which also compiles each function at its first call, took 0.5 and 0.25. The warm-up would run on the thread that has to hear the press |
| Wiping Android's storage during the consent | It would delete the marketplace's own storage for a borrower who then declines |
| One reading of the cookies in place of two, 0.06 s | The answer that came during the first may have renewed the cookie |
| Sending while a count is being lowered, 0.03 s | "Nothing leaves until the count is stored" is easier to check with no exception |
