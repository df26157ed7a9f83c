# WebKit now and then called an honest ask untrusted

**Found by** CI, which refused a release for it, and traced by a model that tested the phone package.

**How it showed.** About one flow in eighty in WebKitGTK 2.50.6 said "This request can't be trusted", or trapped. The same bytes had passed the same check a moment before.

**Cause.** It isn't in our code. On x86-64, JavaScriptCore's baseline compiler restores the stack pointer after a call in two instructions. Between them the function's locals lie below it, where the kernel writes a signal's frame. The engine signals its own threads after each compilation. Version 2.52.6 has mended that, and ARM64 needs only one instruction.

**Wrong guesses.** The optimising tier, and the flow's repeated check of the ask. Switching off the concurrent compiler hides it with one worker, but not with two.

**Fix.** The tests' WebKit gets `web/phone/test/signal-stack.c`, which moves those frames elsewhere. No check of the story was changed, and nothing is retried. Debian 12 has no mended version.

A lender could get a wrong verdict from such an engine, so `verify` in the npm package, and with it the lender's page, refuses JavaScriptCore on x86-64 Linux. A script can't read that engine's version, and a self-test would take many seconds and still miss.

**Tests.** `web/phone/test/signals.test.ts`. Without the library, 6 and 7 of 1.2 million calls had wrong sums in two runs. With it, none.

**Cost.** GNOME Web and Bun can't verify on x86-64 Linux, even in mended versions. They can still prove, since a corrupted proof doesn't verify.
