# SEC-7: a withdrawal was confirmed early

Found by the leads and API testers, both models. A disk image from just after a confirmed revocation had the old key. A cut-off edge served media without a token for 4 s after the confirmation.

**Cause.** State files were renamed without a flush of their directory. The API ignored edges that did not confirm.

**Fix.** `statefile.WriteBytes` flushes the directory. If an edge does not confirm, the request waits until the media that it can hold is too old to be served.

**Cost.** Making a channel private and changing a subject's revocation take 6 s more while any edge is unreachable.

**Tests.** `TestWriteFlushesTheDirectoryAfterTheRename`, `TestWithdrawalOutlastsTheMediaOfAnUnreachableEdge`.
