# LIVE-5: silence on a backhaul of 150 kbit/s (open)

**Found by** a model, with `go test ./test -measure -run TestPlayerKeepsAudioOnSlowLink/backhaul`. Each version had 20 runs on 3 cores of a busy machine, at the same time.

| Version | Audio gaps over 2 s | Longest other gap | Video back after | Median |
|---|---|--:|--:|--:|
| The previous release | 2.4 and 2.5 s | 398 ms | 2.2 to 4.1 s | 3.3 s |
| This one | 2.6 s | 499 ms | 1.9 to 4.3 s | 3.7 s |

The long gaps begin over 3 s after the cap's onset. They are not traced, and no fix was tried. Only that measurement shows them.

The link simulation does not reproduce them, so the bug has no short test. With one channel under that cap and round trips of 2 to 80 ms, the worst audio delay in 360 runs was 725 ms.
