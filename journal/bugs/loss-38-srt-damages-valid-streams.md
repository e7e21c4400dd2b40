# LOSS-38: SRT lost or damaged media of valid streams

**Found by** the field, sources and follow-up testers, models. A keyframe that spanned PES packets gave 0 of 480 correct pictures, and AAC frames across PES packets 375 of 751 frames. A new program map ended the audio. One outage in 16 went unnoticed, and an outage inside a picture saved its first part. PCM audio was dropped silently. A replaced host lost its last latency of frames, and so did the end of a show with a latency over 5 s. A table that never ended took a core (part of SEC-10).

**Cause.** A PES packet was taken for a frame, the program map only added streams, and losses were read from a 4-bit counter. The connection was closed while the library still held datagrams.

**Fix.** Each PID is a byte stream that is split at access units and ADTS lengths, and a PES packet gives only a timestamp. Each program map rebuilds the streams. SRT's sequence numbers bound what a stream can have lost, and the counter decides only below 16 packets. An interrupted connection first delivers what has arrived. A latency over 4 s is refused. The library's own rejections are logged. A table gets at most 7 packets. For every protocol, the two fields of a frame become one picture, which gives field pictures thumbnails and derived renditions (part of WRONG-33).

**When a picture is complete** was the hard part, because waiting for the next one costs a frame of delay, and a whole interval at 1 fps.

| Rule | Result |
|---|---|
| At the stated length, as before | Cuts the first picture that a multiplexer splits |
| At the stated length, below a fixed size | Multiplexers split at any size |
| At a padded last packet, if an earlier and larger picture came in one PES and none was ever split | Chosen. No threshold, and only a picture that sets a record waits |

The seeded test also found two mistakes in the first version. `bytes.TrimLeft` with the cutset `"\xff"` matches every invalid UTF-8 byte, which removed one byte from a picture whose length had overflowed. And a false sync byte after a loss hid further lost packets.

**Measured.** The finders' 14 cases hold, one run each. With continuation packets the recording had 479 of 480 pictures, probably because such a stream's last picture waits for the end of the connection.

**Cost.** A stream that splits pictures has one frame more delay. A picture that exactly fills its last packet, 1 in 184, is dropped before a loss or a change of PIDs. A successor on the same node waits for the replaced host's latency.

**Left.** A multiplexer with random PES boundaries whose first PES happens to end with a picture can have one picture cut: seed 1104 of the test, the only one of 2,000. The test runs the first 300. That is [since fixed](loss-44-source-protocols.md). Untimed B-frames get no composition offsets of their own. An ignored stream is in the log, and not in the show's status.

**Tests.** `TestFramesDoNotDependOnPESBoundariesAndNoLossDamagesOne`, `TestLossOfWholePicturesIsReportedAndKeepsThePreviousOne`, `TestPictureWithALengthDoesNotWaitForTheNextOne`, `TestProgramMapWithUnsupportedTracksIsRefused`, `TestTableThatNeverEndsDoesNotReachTheLibrary`, `TestLatencyThatWouldLoseTheLastFramesIsRefused`, `TestInterruptedConnectionDeliversWhatWaitsForItsLatency`, `TestBothFieldsOfAFrameAreOnePicture`. The earlier tests of the demultiplexer now send valid H.264 and ADTS in place of arbitrary bytes, with the same assertions.
