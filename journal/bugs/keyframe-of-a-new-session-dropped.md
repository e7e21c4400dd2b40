# The browser player dropped a new session's keyframe (fixed)

**Found by** the media tester, a model. When an origin's site is lost and the host starts a new session, its first part can start up to 170 ms before the end of the chunks that viewers have. The player took the overlapping frames for copies, and decoded the rest onto the old session's pictures, in 9 of 10 overlaps.

The first fix kept a keyframe that overlaps video of the same response, and gave 0 of 14. A viewer who lost its edge at that moment has a new response, and 3 of 20 still failed. The second fix also keeps a keyframe whose frames surround the last frame without containing it. It has a unit test, and was not repeated in Chromium. Frames that coincide within 0.5 ms would still pass for copies. The session number in the entry would settle that.
