# LOSS-10: a track that started during an outage lost its backlog

**Found by** the hosts fixer, a model, in the cutter's simulation. The track's frames up to the live point got `Saved: false`.

**Cause.** Hold entries list the tracks that the host had when it fell silent, and only those had slots.

**Fix.** A hold entry has a slot for every track. The part of a track that the entry does not declare states its own format: audio in ADTS headers, and video in its keyframes. An export reads those slots, and adds the track to its copy of each entry that has a part. The first entry after the hold declares the track. On real processes, 12 hosts that added audio, video or a rendition in an outage of 9 s had every frame recorded.

Declaring the track in a later entry was rejected. Its parts would be acknowledged before that entry exists, and a show that has timed out gets no further hold entry.

**Cost.** An export reads one more slot for each hold entry that lacks an exported track. The index format is unchanged, and an earlier release exports filler in place of these parts.

**Tests.** `TestTrackThatStartsInABacklogLosesNoFrame`, `TestTrackThatStartsInAnOutageIsSavedAtItsCaptureTimes`, `TestShowOrTrackThatStartsInAnOutageIsRecorded`.
