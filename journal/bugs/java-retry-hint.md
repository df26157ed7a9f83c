# Java couldn't read a failure's retry hint

**Found by** a model that tested the clients.

**How it showed.** The jar had only `retryAfterMs-6VbMDqA()`, which Java can't name.

**Cause.** The generator of Java's getters covered records' unsigned fields, and one method by name.

**Fix.** It writes a getter for every method that returns an unsigned number, so `Unsigned.retryAfterMs(failure)` exists.

**Test.** `JavaTest.java` calls it, and doesn't compile without it.

**Cost.** None.
