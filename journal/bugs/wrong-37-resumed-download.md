# WRONG-37: a resumed download joined two versions

**Found by** models, which read the [first fix](wrong-versions-in-the-archive-and-downloads.md).

**Cause.** A node that had not seen a download's start continued it if the range was final by then. The start may have been earlier. A response without a length also counted as final although it lacked parts that a lost origin can return.

**Fix.** Without `If-Range`, only the node that saw the start continues a download, and a response that lacks a part is not final.

**Cost.** Behind a load balancer without affinity, or after a restart, `curl -C -` must start again and ffmpeg cannot seek.

**Left.** Two clients with one address, token and user agent send the same requests as one client that starts again. Refusing both would end the seeking of every second `ffmpeg -i` of a running show. Expected failure: `TestDownloadsOfIndistinguishableClientsDoNotJoinTwoVersions`.

**Tests.** `TestDownloadThatStartedAtAnotherNodeDoesNotJoinTwoVersions`, `TestDownloadWithoutALengthResumesOnlyIfTheRecordingIsFinal`.
