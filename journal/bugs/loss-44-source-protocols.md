# LOSS-44: small losses of WHIP, RTMP and SRT

**Found by** the fixers of these protocols, all models, as the limits of their fixes.

## WHIP muted the audio after a lost packet

**Cause.** A gap was filled with silent Opus frames. The decoder predicts each frame's energy from the previous one, so the next 48 ms of received audio came out nearly silent.

**Fix.** The gap is filled with packets that the decoder rejects. Its state stays that of the last received packet, and the resampler inserts the silence.

**Wrong guess.** One rejected packet on an Ogg page whose granule position jumps gave no silence, because the Ogg writer computes positions from the packets' durations.

**Cost.** ffmpeg logs an error for each 20 ms of a gap, which the node discards. A gap under 9 ms is filled only once such gaps add up to that.

**Test.** `TestAudioAfterALossStartsAtItsFullLevel` had 79 ms of silence for a loss of 20 ms.

**Not reproduced.** Stalls of the path of 2 s gave no dropout on real processes, before or after the fix, in one run each.

## WHIP put silence into audio that was only delayed

**Cause.** After 0.5 s of video without audio, the converter is flushed with silence. The last AAC frames overlap that silence, and their times were used when the delayed audio came: 11 to 24 ms were lost.

**Fix.** The last three frames wait. If the audio continues where it stopped, they are encoded again with it, on the same frame boundaries. Otherwise they are sent when the audio resumes or after 5 s, for the recording only, and the estimates of the track's lag ignore them. Sending them live was rejected: late frames at each pause look like a constant lag, which once [turned the video into the slate](wrong-29-whip-sound-leaves-its-picture.md).

| Recorded tone in ms, real processes, one run each | Sent | Before | After |
|---|--:|--:|--:|
| The audio alone is delayed five times by 0.8 s | 20,000 | 19,886 | 19,985 |
| It pauses five times for 2 s | 10,000 | 10,001 | 10,026 |

**Cost.** Live viewers do not hear the last 43 to 64 ms before a pause of the audio alone. Audio that alone is delayed by over 5 s still gets the silence. `Publisher.RecordFrame` takes audio too.

**Tests.** `TestAudioThatIsOnlyDelayedBeyondAFlushHasNoSilence` was the expected failure. `TestAudioThatIsOnlyRecordedKeepsItsPositionBeforeAPause` has real nodes. `TestFlushOutputsTheFramesBeforeAPauseAndNoneAfterIt` now confirms the pause before it gets the last frames.

**Further attempts at a delay of over 5 s (open).** Until its audio returns, a delayed track and a paused one have sent the same packets, and RTCP reports only what the sender has sent. An AAC frame depends on the 21 ms after it, so the last two frames differ between the two readings, and saved frames never change.

| Attempt | Result |
|---|---|
| At the timeout, release only the frames without silence, and encode the last one again if the audio continues | The expected failure passes by the luck of its frame boundary. Over 16 boundaries, the tone is below its level for 7 to 27 ms without the change, and with it for 3 to 7 ms at five of them. Not adopted |
| No timeout | Exact for a delay, and not built. Both attempts keep the end of the audio before every long pause unsaved until the pause ends: recordings lack it meanwhile, and a crash of the node or a pause of over five minutes loses it. Pauses are far more common than such delays |

## A short pause of WHIP's audio needed two sender reports

**Cause.** One report that contradicts its predecessor cannot be told from a bad one, so the fix of WRONG-29 waited for the next, and loosened a test from 11 s to 16.5 s.

**Fix.** The arrivals are a second witness. If the track's delay has grown by the report's discrepancy, within 25 ms, and the other track's has not, the track's timestamps have paused, and it moves at once.

**Test.** `TestAudioThatResumesFromItsOldTimestampStaysAligned` has its original assertions. `TestTracksAlignAfterTwoValidReports` is unchanged.

## RTMP's acknowledgements reset an encoder that had closed

**Cause.** A socket that is closed with unread input, or gets any afterwards, resets its connection and discards what it has not sent. The node acknowledged each 2.5 MB, which is every 8 s at 2.5 Mbit/s, so an encoder that ended behind a backlog often lost the rest of it.

**Fix.** The window is 1 GiB. An encoder that asks for a smaller one still gets it.

**Test.** `TestEncoderThatClosesBehindABacklogLosesNoPacket` lost 6 of 300 packets with the old window.

## RTMP's pings did the same

**Cause.** A ping is input too. Each connection got two in its first seconds, and one after a step of its delay, also while the encoder had a backlog in its socket.

**Fix.** A sender with unsent data fills its segments, so its connection is never idle between two messages. Such a connection gets no ping, and neither does one that has just stalled. The two pings of the start wait for a second with 12.5% of idle time.

**Wrong guess.** This was first rejected, because a saturated uplink is the case that only [pings](../rtmp-pings.md) decide, and because the window for the loss seemed short. An encoder that sends a file faster than real time has a full socket from its start, and closes early.

| Lost pictures of 270, ffmpeg 5.1 behind a proxy, real processes, one run each | Before | After |
|---|--:|--:|
| A file without `-re`, on an uplink of twice its bitrate | 234 | 0 |
| It ends 1 s after a stall of 4 s, on an uplink of about its bitrate | 0 | 0 |

**Cost.** If the encoder pauses and its uplink has no idle time afterwards, the pause counts as a backlog until it has some (WRONG-7, `TestPauseIsFollowedOnAConnectionThatIsNeverIdle`). `TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity` required that case, and no longer does. With 3% of spare capacity, viewers resume after 4.3 s in the simulation.

**No full fix is possible.** An encoder's FIN waits behind its media, so the node sees the same bytes from one that has closed and one that has not. Any ping can therefore reach a closed socket, and without one a pause and a backlog look alike. The loss now needs a backlog that the node cannot see: behind a proxy that forwards whole messages, from a stall that starts with the ping, or on a link under about 600 kbit/s when a segment happens to end with a message. `TestEncoderThatAnswersPingsAndIsPingedAfterItsCloseLosesNoPacket` shows TCP's part.

**Tests.** `TestEncoderWithUnsentMediaGetsNoPing` and `TestEncoderThatFillsItsUplinkFromTheStartGetsNoPing`.

## The pings of the start reset librtmp, and a file behind a proxy

**Found by** a later fixer, a model, who ran three encoders through a slow relay.

**Causes.** librtmp reads nothing after `Publish.Start`, so the first ping stayed in its socket, and every close was a reset. That needed no proxy. A file that is sent faster than real time got the pings of the start if a proxy hid the saturation.

**Fixes.** The first ping shares its write with `Publish.Start`. A client that reads into a buffer takes both from its socket, and gets no further ping until it answers. Media that has gained over 30 ms on real time in one of the last two seconds gets no ping of the start.

| Recorded pictures of 270, real processes, one run each | Before | After |
|---|--:|--:|
| GStreamer's `rtmpsink` (librtmp), whose uplink falls to 40% of its bitrate 2 s before the end | 235 | 270 |
| ffmpeg without `-re`, behind a proxy that forwards whole messages, at 2.4 Mbit/s | 70 | 270 |
| The same at 1.5 Mbit/s | 49 | 270 |
| Seven other cases of ffmpeg, `rtmpsink` and `rtmp2sink` | 270 | 270 |

**ffmpeg gets no such first ping.** It reads one message at a time, and the next only after ten packets, so a shorter stream would close with the ping unread. Its version string identifies it.

**Cost.** An encoder that starts with a burst has its first two responses about 2 s later. A client that neither buffers nor reads now has the unread ping from its start, and not from its first idle second. One that buffers, and parses only when its socket is readable, counts as not answering (WRONG-7). Neither kind was among the three encoders.

**Still open.** An encoder that answers pings, and closes just when a step of its delay gets one, behind a backlog that the node cannot see. `TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity` requires that ping, for arrivals that are identical until its response.

**Tests.** `TestEncoderThatIsPingedAfterItsCloseLosesNoPacket` was the expected failure, and its encoder reads as librtmp does. Also `TestClientGetsFurtherPingsOnlyAfterItHasAnsweredTheFirst` and `TestEncoderThatIsFasterThanRealTimeBehindAProxyGetsNoPing`. The client of `TestOnePingIsOutstandingUntilItsResponse` now names itself as ffmpeg, so that its first ping is the test's.

## SRT's last datagram (open)

**Cause.** A receiver learns of a loss from a later datagram. libsrt retransmits on a timeout only if its peer's handshake lacks the flag for periodic loss reports.

| Attempt | Result |
|---|---|
| Clear that flag in the node's response | Built in the test's relay. ffmpeg 5.1 with libsrt 1.5.1 then delivered 60 of 60 pictures in three runs, against 59. Not adopted: gosrt sets the flag unconditionally, so the node would need a fork of it, and gosrt's callers refuse a listener without the flag. A sender also repeats all unacknowledged datagrams at each timeout: 383 of 1,180 against 64, with 5% loss and a round trip of 80 ms, in one run each |
| Report the next sequence number as lost after 200 ms of silence | Built in a relay. It recovers the datagram (60 of 60 pictures), but libsrt breaks the connection if that number was never sent. An encoder that paused for 0.5 s then exited, with 31 of 104 pictures. Both encoders send the node the same datagrams until then |

**Test.** `TestLostLastDatagramIsRetransmitted` is an expected failure.

## SRT cut the first picture of a program

**Wrong guess.** The earlier entry blamed a first PES that happens to end with a picture. Requiring two such PES changed nothing.

**Cause.** A picture counted as complete once 100 ms of audio had followed it, also if that was a single audio PES between two PES of the picture.

**Fix.** Until a PES has ended with a picture, only the start of a further audio PES completes one, and only a picture that starts its PES and is 100 ms older.

**Measured.** 4 of 6,000 seeds cut a picture before, and none of 9,000 after. In 3 of those 9,000, one picture is whole but has a wrong time, by one frame in the seed that was read. That is [WRONG-38](wrong-38-srt-picture-time.md).

**Cost.** At a low frame rate, a stream's first picture can wait for one more audio PES.

**Test.** `TestFramesDoNotDependOnPESBoundariesAndNoLossDamagesOne` also runs those four seeds.
