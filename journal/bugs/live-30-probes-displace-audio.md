# LIVE-30: probes for video displaced audio that barely fitted a shared cap

**Found by** runs on separate machines. A relay got the 4,800 entries a second that it needed until 8 s into a cap, and 2,500 to 3,000 from then on, with the cap full. The link's simulation showed only a mild case, until its queue dropped packets by their size, as Linux's `tbf` does.

**Cause.** Audio at 93% of the cap drains the onset's queue so slowly that its delay is flat. A link with small, paced packets loses none of them there. It took the queue for a longer path, and probed with padding and video, up to 80% of the cap. That kept the queue full and flat, so other links followed, and the large packets of the links with most audio were dropped. No link can see this alone.

**Fix.** A link whose audio waits at the sender tells the other links of its node, and its peer tells those that lead to it. Links that shed live video then take no delay for a longer path, so they stay in their drain and send no padding.

Sixteen simulated links feed one node through a queue of 200 ms that counts bytes. Each figure is the range of six seeds.

| Option | Worst audio delay after the onset | Audio parts lost |
|---|--:|--:|
| Before | 1.0 to 6.3 s | up to 1,564 |
| A drain that improves does not time out, and any loss beside a queue ends a longer path | 0.5 to 6.3 s | up to 6,236 |
| Packets of 1,500 bytes, with audio at 90% | 0.4 to 6.3 s | up to 3,925 |
| **Late audio is shared** | 0.5 to 0.7 s | 0 |
| Also with links that shed nothing | the same | 0 |
| Also no video beside any queue | the same | 0 |

The second and third rows had a clock for each endpoint, and therefore other random draws. Ending a longer path at any loss also failed `TestFaults` on a capped, lossy and longer path. More headroom for audio that is being lost made every case worse, up to 4.7 s with a queue that ignores sizes.

**Cost.** Reports have 4 more bytes while audio is late. Release 5237dcef ignores the flags, and sets none. While a link shares the late audio of another, and is shedding on a path that has really become longer, it regains no video.

**Regression.** The links tester, a model, found that the first version told every outbound link of the node. A cap of 250 kbit/s on one site or remote region kept another site, whose path had become longer, without video for as long as the cap lasted. Outbound late audio now concerns only links to the same destination (a site of the node's region, or another region), or all links once two destinations have it. Without that second rule, a cap at the sender failed the test below with links to eight sites. The table gives the audio-only time of 8 viewers at the second site, in 40 s on a busy machine.

| Faults | Every link is told | By destination |
|---|--:|--:|
| A capped site; the other gains 120 ms during 4 s at 1 Mbit/s | 182 s | 5 to 32 s in 7 runs |
| The same without the capped site | | 4 to 19 s in 6 runs |
| The same with a capped remote region instead | 182 s | 4 s |
| A site with 4 Mbit/s, 100 ms and 1% loss; the other is capped later | 154 s | 16 s |

In the run with 32 s, video returned 6.5 s after the short cap, which misses P4. The cause was not found. The other runs by destination had no violation.

**Open.** With a queue of 50 ms and audio at 90%, the worst delay is 1.3 to 3.3 s, against about 6 s and lost parts before. The run on separate machines was not repeated. Separate caps on two destinations still count as one at the sender.

**An attempt at that remainder (LIVE-37).** Links behind one bottleneck see its whole queue, so a link with 40 ms less delay above its base than the late links was exempted. In simulation, a path that gained 120 ms then regained its video beside two capped sites, and beside a capped site of its remote region. With 180 ms, against queues of 200 ms, both cases still failed. Six seeds of the shared caps passed. It was dropped: the delay alone cannot tell a longer path from a queue, and a late link whose own path has grown would exempt the links that displace its audio. One simulation of that case showed no difference, and it was not run on processes. Expected to fail: `TestLongerPathRegainsVideoWhileTwoOtherDestinationsHaveLateAudio`, `TestLongerPathRegainsVideoWhileAnotherSiteOfItsRemoteRegionHasLateAudio`.

**Tests.** `TestAudioThatBarelyFitsASharedCapStaysTimely`, now with both kinds of queue and links that share their sender or their receiver, `TestLongerPathRegainsVideoWhileAnotherDestinationHasLateAudio` and `TestLateAudioOfAnotherLinkCostsALongerLossyPathNoVideo`.
