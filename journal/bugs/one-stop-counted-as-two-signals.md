# One Ctrl-C under `npm run` lost a POST

**Found by** a model that tested the clients.

**How it showed.** The terminal and npm each sent a signal, and the second ended the run at once.

**Cause.** Any second signal counted.

**Fix.** Signals within a second of the first are ignored. So is SIGHUP, which used to kill the run.

**Test.** `a_signal_that_a_launcher_passes_on_and_a_closed_terminal_lose_nothing`.
