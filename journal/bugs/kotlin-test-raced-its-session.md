# A Kotlin test stopped a flow before its session was seen

- **Found by:** a run of CI on a busy machine.
- **Showed as:** "Cancelling the coroutine stops the session" failed once, at its precondition.
- **Cause:** Not reproduced. By reading, the test looked once, inside the flow's callback, for a named thread and for bytes that a proxy records on another thread.
- **Fix:** The test waits for both, under its usual time limit, before it stops the flow.
- **Test:** That one. Its checks after the stop are unchanged.
