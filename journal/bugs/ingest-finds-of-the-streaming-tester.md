# Seven finds in ingest

**Found by** an independent tester, a model, on real processes. Each fix has a test that failed first, except the WHIP clock's, whose old interface is gone.

| Find | Cause | Fix |
|---|---|---|
| With `release: immediate`, the loss of the host alone removed 1 to 5 shown pictures from the recording, in 10 of 12 cases | An entry named a part whose last data never came, and no chunk log had its streamed pictures | Replicas log immediate chunks too, at the disk cost of `saved`. A first fix had the cutter copy such pictures after 2 s. The tester then lost the last 150 ms by pausing the origin 1.5 s after the host, since they were only in its memory |
| After a change of origin, the seller's status omitted events over 30 s old | The origin knew only its tail | It reads the event history, and only when the sequence numbers show that the caller may lack one, so a failover causes no scan for each channel |
| A pause of the node of 1 s put a WHIP show out of sync for 10 s | Video was read first after the pause, which looked like a detached microphone | Late audio is held until its delay is steady or falls. A real pause now costs 220 ms more of live audio |
| A refused or abandoned WHIP request disconnected the live host | The session started before the offer was read | SRT and WHIP replace a host with their first media. RTMP still does at its request |
| One lost SRT handshake response failed the connection | gosrt 0.14.0 ignores a repeated conclusion | gosrt 0.19.0 |
| After SRT lost a keyframe, the pictures that depend on it were recorded as valid | A report of loss did not wait for a keyframe | It does after several lost pictures, or if the next `frame_num` is 1. Waiting after every loss, as for WHIP, was rejected, because SRT cannot request a keyframe |
| Over SRT, 1 fps had a delay of 1.76 s, and 0.5 fps did not play | A picture without a PES length waited for the next one while audio kept arriving | 100 ms of following audio ends it: 1.05 s and 0.86 s. Ending it at a stuffed packet was rejected, because the standard allows stuffing anywhere |
