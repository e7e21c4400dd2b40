# A WHIP track that started inside its first keyframe was saved corrupt

**Found by** `TestChromiumPublishesByWHIP`, in 1 of 3 runs beside other browser tests. ffmpeg could not decode the first 40 pictures of `v0`.

**Cause.** The first packets of a simulcast layer did not reach the track, which leaves no gap in the sequence numbers. Why they were lost was not traced. The depacketizer made an IDR slice of the keyframe's second half. Such a picture has no parameter sets and is normally dropped, but the gateway had taken those of the next keyframe, while it waited for a late layer.

**A wrong guess.** The late layer suggested the handover of renditions in the gateway. A reproduction with a layer that starts 0.5 to 1.4 s late failed in 2 of 24 runs, and its first keyframe had 814 bytes where the others had 1,600.

**Fix.** A picture that starts with a later fragment of a NAL unit counts as lost. Requiring an SPS in the first packet was rejected, because a sender may start with a delimiter or an SEI.

**Test.** `TestTrackThatStartsInsideAKeyframeWaitsForTheNext`.
