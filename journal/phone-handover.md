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
