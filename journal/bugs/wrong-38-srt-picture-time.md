# WRONG-38: an SRT picture got the time of the next one

**Found by** the fixer of [LOSS-44](loss-44-source-protocols.md), a model, in 3 of 9,000 seeded streams.

**Cause.** A PES has the timestamp of the first picture that starts in it. Some multiplexers cut at three-byte start codes and leave the first zero of a longer one in the previous PES, so a picture also took a timestamp that began one byte after its start. If a multiplexer with arbitrary boundaries cut there by chance, that timestamp belonged to the next picture.

**Fix.** In a stream that splits pictures, the picture returns such a timestamp if the next picture starts in the same PES.

## A lost program map joined audio to a picture

**Found by** running 30,000 seeds after that fix. Seeds 26720 and 27679 failed, and no other.

**Cause.** A new program gave the video's PID to the audio, and only the datagram with its map was lost. The PID's counter had no gap, so the audio was appended to the last picture.

**Fix.** A PES whose stream ID changes between audio and video interrupts its stream. The test's multiplexer had given audio the stream ID of video, and now gives it 0xc0.

**Cost.** None measured.

**Tests.** `TestPicturesKeepTheirTimesWhereverAPESEndsInAStartCode`, and the five seeds in `TestFramesDoNotDependOnPESBoundariesAndNoLossDamagesOne`.
