# HANG-17: WriteFrame in a callback deadlocked

**Found by** a tester, a model. A `Publisher` with a full backlog stopped when a callback called `WriteFrame`.

**Cause.** `WriteFrame` reported discards on its caller's goroutine, and waited for the mutex that the running callback held.

**Fix.** A worker reports them. `WriteFrame` runs no callback.

**Cost.** A discard can be reported after `WriteFrame` has returned.

**Test.** `TestWriteFrameInACallbackDoesNotDeadlock`.
