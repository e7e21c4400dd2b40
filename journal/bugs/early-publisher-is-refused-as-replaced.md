# A publisher that was created in advance was refused as replaced

**Found by** the project's lead, a model, by reading. A test on real nodes reproduced it.

**Symptom.** A program creates a publisher, another host starts, and the program then writes its first frame. It got `ErrReplaced` and its frames were discarded, although the newer host wins with its first frame.

**Cause.** The session, which orders hosts, was the time of the publisher's creation. The TypeScript publisher had the same rule, and so had an RTMP encoder that connects long before its first frame.

**Fix.** The session starts at the capture of the first frame, and not before the creation. A publisher that ends the show without a frame keeps the time of its creation, so it cannot end the show of a later host.

**Cost.** None. The protocol is unchanged. The helper `runWriteSchedule` adds the session's delay to the capture offsets, which its tests compare with the publisher's start.

**Tests.** `TestPublisherThatIsCreatedBeforeAnotherHostReplacesItWithItsFirstFrame`, `TestSessionStartsAtTheCaptureOfTheFirstFrame`, and "the session starts with the first frame" in `publisher/test/frame-publisher.test.ts`.
