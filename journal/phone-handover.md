# From a phone to a computer

**The problem.** On a phone without the app, the example's button did nothing, and its notice was below the screen at 375×553. A link to finish on a computer mends that, but a fraudster can send it to someone whose account would then back the fraudster's loan.

| Option | Why not, or why |
|---|---|
| A link alone | One click by the victim is enough |
| The phone shows a code, and the computer enters it | The fraudster sends both in one message |
| The computer shows the name and a code, and the phone enters it (chosen) | The victim must read a warning, and then send something back |

- **A press spends the link, not a visit.** Chat programs fetch links to preview them. The button shows only where the extension is ready, so Safari on a desktop doesn't spend it either.
- **Each step has 15 minutes.** One limit for all would end the application of someone who opens the link in its last minute.
- **Five guesses at six digits.** Each new link needs the victim to press again.
- **Another holder is referred, not declined**, so that an officer sees the attempt. The phone gets the card of any referral, and neither the holder, the reason nor the reference.

## What remains

A victim can be talked into reading the code out. The fraudster then learns that a proof arrived, and so that its bound was met. Hiding that would also hide every honest referral from its applicant.

The example takes the name from a form, so a fraudster can type the victim's. A real marketplace must take it from its own check of identity.

## Tests

The rules take the time as an argument, and `decisions.test.ts` moves it over plain HTTP: the limits take 0.1 s to test. One journey in Chromium covers the screens. The phone is emulated, by its size, touch and User-Agent.

## From a phone's browser to the app

A link that opens the app has the same weakness as one to a computer. But here both ends are on one device, so the way back can be a check that no person takes part in.

| Option | Verdict |
|---|---|
| The app's proof decides the application | One tap by the victim is enough |
| A code that the borrower types | The victim can be talked into sending it, so each such loan needs an officer |
| Compare the two ends' IP addresses | Carriers put thousands behind one, and a relay gives a browser another |
| The proof returns in the link | It has a megabyte |
| **The back end holds the proof. The app carries a code to its own phone's browser, which must be the one that applied** | Chosen, as in OAuth's redirect. No officer is needed |

The first browser that shows the code spends it, so a victim has nothing left to pass on. That costs an honest borrower who applied in a private tab, or outside their default browser, a second login. Keeping the proof for them would give the fraudster a reason to ask for the address.

A model that tested this got a loan approved by passing the code on before the victim's browser had sent it. That takes a person's time, and an app needs a second or two, so a code that is over 20 s old now goes to an officer. It also found that a second press in the browser ended the first link, and so lost a login.

The fraudster's page doesn't change while a proof is held, so they don't learn that a bound was met. They can replace a held proof with their own, which only spoils their own application.
