# K90: the race detector crashed in tests with virtual time

**Found by** the fixer of chance failures, a model. `TestAudioContinuesBehindAProxy` ended with `SIGSEGV` in `runtime.(*timer).modify` in 2 of 8 runs on busy cores with injected pauses. Without pauses, one run of its package by the coordinator, also a model, ended with `ThreadSanitizer: CHECK failed`.

**Cause.** A defect of Go 1.26.8. A timer in a `synctest` bubble that is already due runs on the thread that sets or reads it, with the one race context that all timers of the bubble share. Two threads can do that at once. `net/http` sets such a timer whenever it aborts a read of the virtual TCP. Four goroutines that each call `time.AfterFunc(0, …)` 5,000 times in a bubble crashed in 5 of 10 runs with four threads, and in 0 of 10 with one.

**Fix.** `test/runner` finds the tests that reach `synctest.Test`, and runs each on one core with `GOMAXPROCS=1`. The race detector still sees their races, since it compares no times.

| Option | Why not |
|---|---|
| Set no due timer in the virtual TCP | Any `Reset(0)`, expired context or timer channel of the product can do the same. Distribution's simulation already avoids one such channel |
| No race detector for these tests | They are the only tests of much of the clients' concurrency |
| Set `GOMAXPROCS` inside the tests | It would also slow the real-time tests of the same process |

**Cost.** One more phase in the runner. Its longest job, then of two tests, took 298 s on a shared core. A plain `go test -race` can still crash, unless it gets `-cpu 1`.

**Test.** `TestVirtualTimeTestsAreFoundThroughTheirHelpers`.
