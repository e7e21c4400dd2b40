# WRONG-37: a resumed download joined two versions

**Found by** models, which read the [first fix](wrong-versions-in-the-archive-and-downloads.md).

**Cause.** A node that had not seen a download's start continued it if the range was final by then. The start may have been earlier. A response without a length also counted as final although it lacked parts that a lost origin can return.

**Fix.** Without `If-Range`, only the node that saw the start continues a download, and a response that lacks a part is not final.

**Cost.** Behind a load balancer without affinity, or after a restart, `curl -C -` must start again and ffmpeg cannot seek.

**Clients that cannot be told apart.** Two clients with one address, token and user agent send the same requests as one client that starts again. Once they have got two versions, a node now ignores their `Range` without `If-Range`. That was first rejected, because the second `ffmpeg -i` of a running show would fail at its first seek. It now gets `Accept-Ranges: none`, and reads the file in order.

That costs such a client resumption and seeking in that URL for 24 hours after its last download. Giving the second client the first version was rejected, since it would lack saved frames. If the two start at different nodes, or a node restarts between them, the node of the second still cannot know of the first. Only requiring `If-Range` from everyone would close that.

**Tests.** `TestDownloadsOfIndistinguishableClientsDoNotJoinTwoVersions`, `TestDownloadThatStartedAtAnotherNodeDoesNotJoinTwoVersions`, `TestDownloadWithoutALengthResumesOnlyIfTheRecordingIsFinal`.

**Why the rest stays open.** The second node of `TestIndistinguishableClientsThatStartAtDifferentNodesDoNotJoinTwoVersions` sees one start and one continuation of the same file. So does the node of `TestResumedDownloadDoesNotJoinTwoVersions`. One must answer 200 and the other 206, so no rule of a single node passes both. A redirect to a URL with the version does not help, because `curl -C -` and wget resume at the URL that they were given. What remains is to refuse every resumption without `If-Range`, which ends seeking in ffmpeg and video elements, or to save each download's start at a quorum before its first byte. Neither was built.
