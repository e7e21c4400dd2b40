# Repairing encoders' streams

## Problem

Of 27 inputs rebuilt from public bug reports, 16 lost media or the connection. Several gave 0 of 360 pictures with no error. The aim is that whatever ffmpeg decodes is served and recorded, and that a well-formed stream gets no added delay.

## Where to repair

The origin cuts from frame headers and gets the data separately, possibly out of order and from any point after a failover. State such as "the current PPS" cannot live there. The gateway sees every byte in order, and both RTMP paths run it, so it repairs. For native hosts, `client.Publisher` follows in-band parameter sets with the same code.

## Payloads

- **Splitting NAL units.** The codec library's Annex B and AVCC readers refuse more than 50 units, and sliced encoding gives 60. The gateway splits with `bytes.SplitSeq`. The library parses the SPS, the picture order, ADTS and the AAC configuration.
- **`00 00 01` is a start code or a length of 256 to 511.** Trying lengths and then start codes would turn a truncated frame of that size into a false NAL unit. The track remembers which form its other messages had.
- **A picture in several messages.** Only the next message shows that a picture is complete, and waiting for it costs a frame. Only a track's first picture is held, unless the track has split one. A timer was rejected, because it would fire inside a large keyframe on a slow uplink.
- **A truncated frame.** Clamping its length keeps half a picture, but damaged slices are decode errors in Chromium. Dropping up to the next keyframe loses up to 8 s. Dropping only that frame is what ffmpeg does, and leaves 359 of 360.
- **A truncated VUI.** Padding until it parses can complete a field with wrong bits, such as the size of the picture buffer. The VUI is rewritten with the fields that were read in full.
- **A changed PPS** is not a new configuration: some encoders change it at every keyframe, and each would be a discontinuity.

## Recovery points

Marking them as keyframes worked for open GOP. With intra refresh it made things worse: the watch page, which had played audio, never started. Chromium checks the bitstream, and starts only where `recovery_frame_cnt` is 0. The gateway adds such an SEI message. A viewer who joined at 5 s then had video within a second.

## Timestamps

The old clock took any step back of over 100 ms for a new sequence that began after the latest frame. Presentation times as timestamps do that at every B-frame, so 12 s became 24 s.

- **Presentation times.** Decode times of "the previous one plus 1 ms" need no analysis, but give negative composition offsets, and ffmpeg shifts a whole track by the most negative one. A reorder queue with the depth in the SPS would delay encoders that declare B-frames and use none. The library's extractor reads the picture order instead. Its result is used for the first 64 pictures and after a B-frame has stepped back.
- **Steps.** Each track picks the sequence that continues it best among its own, its previous one and those of the other tracks. The previous one undoes a single wrong timestamp, and the others keep the tracks aligned.
- **Audio bursts.** A wider tolerance in the origin's aligner would also delay the response to real gaps. The gateway holds a frame that is ahead of the sample count until the next one shows whether the error falls (a burst) or stays (a gap).

Two wrong guesses were found by tests. A new sequence started at the arrival time, which put 660 ms of silence into a backlog; it now leaves out only the track's own pause. And when only a track with 2.8 s of lag was still sending, the clock took that lag for a pause of the encoder.

An encoder may start with several seconds at once: ffmpeg probes a 2 fps source for 5 s. Those parts had capture times up to 1.2 s in the future. Holding the burst in the gateway would make the origin discard it after a reconnect, as older than its timeline. The origin holds it instead, and only before a show's first part.

## Recordings

| Problem | Options | Chosen |
|---|---|---|
| The audio format changes | A second sample entry is the standard form, but ffmpeg's reader is known to switch entries only in unfragmented files (not tried). A second track would be silent in every default player | ADTS headers from the change on. ffmpeg decodes every frame. Chromium played changes between stereo and mono, and stops at a change of sample rate, so the manifest names the times |
| A reconnect within 2 s has no hold entries | Writing them afterwards would add their length to the delay of stock players, and would not fix saved shows | The export fills the difference in capture times |
| Memory | Batches of 50 parts are 125 MB at 100 Mbit/s, and the index held all audio | Read-ahead of 4 MiB, a second scan for the audio, 24 exports and 40 MB/s a node |

Twenty downloads of 8 s at 100 Mbit/s had taken 8 to 9 GiB. The API's node now peaked at 310 MiB, the downloads took 50 s, and two live channels beside them lost no frame (one run, on a busy machine).

## Results

`go test ./internal/ingest/gateway` passes x264 and AAC output with each defect through the gateway, the cutter and the export in virtual time. It compares the live parts and the recording with what ffmpeg decodes from the original, picture by picture.
