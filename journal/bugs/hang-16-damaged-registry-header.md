# HANG-16: a damaged version in registry.log stopped the member

Found by the storage tester, a model. With one changed byte in the file's version, the member refused to start, although it recovers from damage anywhere else.

**Cause.** The header has no checksum, and any other version counted as a later format.

**Fix.** The records decide. If the first one passes its CRC, the file is read whatever its header says. Only a well-formed header of another version without such a record is refused, so that a downgrade still overwrites nothing.

**Cost.** A later format must change its records' CRC as well as its header.

**Test.** `TestDamagedHeaderLosesNoRecord`.
