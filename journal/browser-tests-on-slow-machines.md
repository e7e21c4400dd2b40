# Browser tests on slow machines

**Problem.** CI passed on the development machine, and six shards of browser tests failed on another machine of the same kind. Only the end of its log was kept, and that named no cause.

**Wrong guess.** I first blamed only the CPU time that the host withholds, since a local run with 40% of it withheld had failed similar tests. With the nodes' data on a memory file system, the same tests passed with as much withheld.

| Cause | Evidence | Change |
|---|---|---|
| Flushes waited for other writers of the disk. CI starts with an empty build cache, and Chromium shared its pictures through files | A seller's frames took 1.0 to 1.6 s to be saved with a round trip under 80 ms, and 0.3 s in memory | The runner puts temporary files in `/dev/shm`, except for the store's own tests. Chromium uses it too |
| Parallel subtests started one browser for each core, so more cores did not help | On 3 cores, 4 of 10 stock players missed their share of frames | One browser for every 4 cores. Browser tests run last, on 8 cores each, and not beside the linter |
| Software compositing | 6.8 s of CPU time in a test of 24 s | A quarter of the pixels: 3.1 s |
| A test expected exactly the page's audio frames in the recording | A starved browser skips captured audio, and the origin fills that with silence: 738 frames against 687 | The recording must have at least the page's frames, no more audible ones, and no `not_saved` gap. `-measure` still allows no added silence |
| At 1 fps, ffmpeg sends its audio once a second, and hls.js with default settings stalls on that | 4 of 9 runs had over 2 s of silence, and 0 of 14 with `-max_interleave_delta 50000` | The test of the slate uses that option. The old workload is an expected failure of LIVE-9 |

Running a failed job again when the host had withheld CPU time was rejected, because it would hide the bugs that need a pause.

After these changes, the 24 tests of sellers, stock players and the watch page passed on 4 cores with the race detector and about 40% withheld. On 2 cores without the race detector all passed but the hls.js test above, before its change. The runner now ends with the first lines of each failure.
