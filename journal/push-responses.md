# One push response or two

## Problem

One response for audio and video halves an edge's connections and writes. But bytes that are already in the network cannot be overtaken, so when the last mile collapses, audio waits behind video until the viewer notices and reconnects.

Both are built. They share all code: a viewer keeps a set of overlapping streams, plays the first copy of each part, and differs only in which streams it asks for.

## Measurements

| | Two responses | One response |
|---|--:|--:|
| Chromium, last mile cut from 20 Mbit/s to 150 kbit/s, 20 runs: median audio gap | 0 ms | 218 ms |
| The same: runs with a gap over 300 ms | 1 | 6 |
| Go viewer in virtual time, the same cut at 20 phases: longest gap | 48 ms | 128 ms |
| Virtual time, 200 sessions on a varying cellular link: on hold or over 1.5 s | 0.03% | 0.69% |
| The same on a weak link | 0.15% | 2.46% |

The Chromium runs predate the emulator fix in [viewer-ladder.md](viewer-ladder.md), which accounts for some of the gaps over 300 ms in both columns, but not for the medians.

## Decision

Two responses are the default, because one misses the 300 ms limit on audio gaps and most of the 1% budget on mobile links. `push-single` remains for last miles that are known to be fast, and for load tests.

[edge-adaptation.md](edge-adaptation.md) later made one response the default.

## The cost of a Go viewer

`net/http`'s client costs two more goroutines per connection, cannot pipeline and hides the timing of reads, so the viewer has its own small HTTP/1.1 client. It first used `http.ReadResponse`, whose header maps were 37% of an LL-HLS viewer's CPU, and now parses the few fields that it needs.

In a profile of 4,000 `push-single` viewers at 2% payload, socket reads and scheduling cost about 0.12 ms per viewer-second. In one of 1,000 LL-HLS viewers, system calls were a third of the time, and decompressing and parsing playlists 15%. Going much lower needs one event loop for many viewers, or a playlist cache that they share. Neither belongs in a public client, so neither was built.
