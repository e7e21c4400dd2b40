# WRONG-7: a backlog over RTMPS was served as live

**Found by** the clients tester, a model. On an uplink below the bitrate, viewers played audio that was 14 to 33 s old.

**Cause.** TLS delivers a record only once it is complete. If records end with messages, their transfer counted as idle time, so the connection never seemed saturated.

**Fix.** The listener follows the record boundaries below TLS, and counts a wait inside a record as busy. In the tester's case, the same six encoders now play at most 4.7 s late.

**Test.** `TestBusyTimeIncludesTheTransferOfATLSRecord`.
