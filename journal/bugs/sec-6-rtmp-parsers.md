# SEC-6: malformed RTMP input occupied a core

**Found by** the hosts tester, a model. One 4 MB message of ADTS frames with checksums kept a core busy for over 30 s after its sender had left.

**Cause.** Removing each checksum copied all earlier output. Reading the other parsers showed three more costs out of proportion to the input:

- A message header allocated its declared size, up to 4 MiB, although an Abort could follow.
- Each parameter set before the first picture searched all the others.
- Each slice scanned up to 65,536 waiting NAL units.

**Fix.** The output is appended, a message's buffer grows with its received bytes, the search runs once a message, and at most 512 units wait.

**Cost.** A large message is copied once or twice more, by up to its own size.

**Tests.** `TestADTSChecksumsAreRemovedInLinearTime`, `TestAbortedMessagesAllocateInProportionToTheirBytes`, `TestParameterSetsBeforeTheFirstPictureAreReadInLinearTime`, `TestEachSliceScansABoundedNumberOfLeadingUnits`.
