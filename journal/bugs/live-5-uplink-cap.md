# LIVE-5: silence after an uplink falls to twice the audio rate (partly fixed)

**Found by** a model, with the emulated last mile.

**Cause.** When the video window closed, a write of up to 32 KiB and the kernel's buffer still competed with audio. Each new origin began with such a write.

**Fix.** Video writes start at 1 KiB, double up to 8 KiB while they are prompt, and restart after a slow one. On Linux the kernel holds about 8 KiB of unsent video.

**Result.** The silence exceeded 2 s in 4 of 5 runs, and now does in 4 of 48 with the race detector, by 0.3 s. Those are not traced. With the kernel's TCP behind `tc`, no silence reached 1.1 s before or after, but entries were cut up to 3.6 s late, and now up to 2.5 s.

**Failed attempt.** Shrinking writes only after a slow one left 2.6 s in 4 of 6 runs.

**Cost.** A large frame takes more writes and TLS records. The CPU time was not measured.

**Tests.** `TestVideoWritesAreSmallAtTheStartAndAfterASlowOne`, `TestLimitUnsentBytesReachesTheSocketUnderTLS`, and the expected failure `TestUplinkCapOfTwiceTheAudioRateInterruptsAudioForAtMostTwoSeconds`.
