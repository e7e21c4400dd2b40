# WRONG-33: thumbnails were grey, squeezed or discoloured

**Found by** the field tester, a model. Intra refresh gave a grey picture, 720x576 with wide pixels gave 5:4, and BT.709 turned RGB 32, 176, 48 into 44, 200, 51. Field pictures gave no thumbnail and no derived rendition.

**Cause.** A recovery point was decoded alone, before the refresh had filled the picture. The filter scaled the stored size and kept the video's matrix, although browsers take a JPEG for square pixels in BT.601. Each field counted as a picture, and ffmpeg returns one for two.

**Fix.** If the last keyframe is not an intra picture, decoding starts at the one before. The filter applies the sample aspect ratio and converts the matrix. The gateway [joins the fields of a frame](loss-38-srt-damages-valid-streams.md).

**Cost.** With intra refresh a thumbnail decodes one to two periods of pictures, not one picture.

**Tests.** `TestThumbnailHasTheShapeAndTheColorsOfTheVideo`, `TestIntraRefreshNeedsThePicturesOfAWholePeriod`, `TestThumbnailOfIntraRefreshStartsAKeyframeEarlier`, `TestBothFieldsOfAFrameAreOnePicture`.
