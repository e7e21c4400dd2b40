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

## Injected pauses

Repeating the suite finds only frequent failures, so a script stopped random processes of each running test with `SIGSTOP`: the browser, the nodes, the test or all of them. One setting was 100 to 500 ms every 2 s, and another 30 to 150 ms every 0.2 s. Five to seven tests shared 8 cores, where CI runs one.

| Cause | Evidence | Change |
|---|---|---|
| The player left a stall by seeking to `currentTime`, but the picture on screen is up to 15 ms ahead of that | The picture stepped back at 3 of 14 stalls at 60 fps, which fails the checks of capture order | The seek skips 25 ms. No step back in 8 stalls, nor in 6 runs of those tests with pauses |
| [A WHIP track started inside a keyframe](bugs/whip-track-starts-inside-a-keyframe.md) | A corrupt recording, without a pause | That picture counts as lost |
| The seller's page copied a picture from an element that had none | An uncaught error, in 1 of about 12 runs without `MediaStreamTrackProcessor` | The picture is skipped |
| Chromium's fake audio device skips the periods in which it gets no CPU time | The WHIP host was itself 235 to 303 ms out of sync in 4 of 6 subtests | It writes samples by the wall clock: 0 of 4 |
| The same device is a player's clock | video.js fell 1.3 s behind in 12 s, and from 2.5 s it removes the keyframe interval that it is playing: 6 of 6 runs failed | The page regains that time by its playback rate: 0 of 24, and 2 of 27 with longer pauses |
| A test counted the silence of the join as that of a dead connection | 1,829 ms against a limit of 2,000, without a pause | It waits for playback first |
| A test assumed 3.1 s between two clicks, and another that the origin never moves | One failure each | They read the time and the origin |
| A paused viewer started a transcoder, whose pictures have no readable barcode | A delay of 291 hours | Those channels have `transcode: off` |

`--audio-buffer-size=8192` did not keep the fake device from losing time: video.js failed 5 of 6 runs with it. Regaining the delay of video.js's join too was rejected, because the edge's timing of that join is what the test checks.

**What remains.** video.js with 2 s keyframes fails if it needs over 1.3 s from `index.m3u8` to its first picture, which took 0.5 s with short pauses. An LL-HLS player gets the slate if the nodes pause for about 400 ms. With 11 tests on 8 cores, or with 40% of the time stopped, the tests of stock players and sellers fail on their limits of silence and frames.
