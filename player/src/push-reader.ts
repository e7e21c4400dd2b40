import { isConnectionBlocked } from "./connection.js";
import { readTimescale, readTiming } from "./fmp4.js";
import {
  CAUSE_KEYFRAME,
  type Chunk,
  END_SHUTDOWN,
  END_UNAUTHORIZED,
  type Entry,
  formatTlsQuery,
  type Message,
  PushDecoder,
  TRACK_AUDIO,
  TRACK_ENTRIES,
  TRACK_NAMES,
  TRACK_VIDEO_0,
  VIDEO_TIMESCALE,
} from "./protocol.js";
import { EMPTY_INIT, fetchOk, NO_TRANSFER, StatusError, type Stream, type StreamSink } from "./stream.js";
import { fetchOverWebSocket, offersWebSocket } from "./websocket.js";

/** The entries of 6 s, by which video trails them at most. */
const MAX_RECENT_ENTRIES = 32;
const NO_FRAMES = { start: 0, end: 0, keyframe: false, offset: 0, frames: [] };

function formatQuery({ hasAudio, video, maxVideo, isWhole, start }: Stream): string {
  const tracks = [hasAudio && "audio", video && TRACK_NAMES[video]].filter(Boolean);
  const parameters = [
    `tracks=${tracks}&from=${start.from}`,
    !isWhole && "chunks=1",
    hasAudio && "fallback=silence",
    hasAudio && !isWhole && start.audioAfter && `audio_after=${start.audioAfter}`,
    video && `video_from=${start.videoFrom}`,
    video && start.alignToKeyframe && "align=keyframe",
    video && start.videoAfter && `video_after=${start.videoAfter}&video_captured=${Math.floor(start.videoCaptureEnd * 1000)}`,
    maxVideo && `adapt=${TRACK_NAMES[maxVideo]}`,
    maxVideo && start.isJoin && "join=1",
    start.maxBacklog && `max_backlog=${start.maxBacklog}`,
  ];
  return parameters.filter(Boolean).join("&");
}

/** Video has a connection of its own. Audio alone has the page's, which needs no handshake, unless that is blocked. */
function requestPush(stream: Stream, cmcdQuery: string): Promise<Response> {
  const [url, { signal }] = [`${stream.channelUrl}push`, stream.controller];
  const query = `${formatTlsQuery(url)}${formatQuery(stream)}&${cmcdQuery}`;
  const fetchResponse = () => {
    stream.hasOwnConnection = false;
    return fetchOk(`${url}?${query}`, signal);
  };
  stream.hasOwnConnection = offersWebSocket(url) && (stream.video > 0 || stream.maxVideo > 0 || isConnectionBlocked(url));
  return stream.hasOwnConnection ? fetchOverWebSocket(url, query, signal, fetchResponse) : fetchResponse();
}

/** Reads a push response until it ends. The end of the show is a StatusError of 410. */
export async function readPush(stream: Stream, sink: StreamSink, cmcdQuery: string): Promise<void> {
  const { meter, controller } = stream;
  const inits = { audio: EMPTY_INIT, video: EMPTY_INIT };
  let entry: Entry | undefined;
  /** The first entry of each session. Video can trail the entries, and precede the first of them. */
  const sessionStarts: Entry[] = [];
  const recentEntries: Entry[] = [];

  const handleEntry = (received: Entry) => {
    const { index, hold, start, duration, captureTime, tracks, bitrates } = received;
    if (bitrates.size > 0) sink.onBitrates(index, bitrates);
    if (received.isHandoverDue) sink.onHandoverDue();
    sink.onEntries(received, received.events);
    if (tracks.findLast(({ track }) => track >= TRACK_VIDEO_0)?.keyframe) sink.onKeyframe(index);
    if (!tracks.some(({ track }) => track === TRACK_AUDIO)) {
      const timing = { ...NO_FRAMES, start, end: start + duration };
      sink.onAudio({ ...timing, track: TRACK_ENTRIES, index, hold, captureTime, init: EMPTY_INIT, data: EMPTY_INIT.data });
    }
  };

  const handlePart = ({ track, index, data }: Extract<Message, { type: "part" }>) => {
    const transfer = meter.finish(data.length);
    const listed = data.length > 0 ? recentEntries.findLast((recent) => recent.index === index) : undefined;
    const numbers = listed?.tracks.find((candidate) => candidate.track === track)?.numbers;
    if (track !== TRACK_AUDIO) {
      const timing = data.length > 0 ? readTiming(data, VIDEO_TIMESCALE) : NO_FRAMES;
      const session = sessionStarts.findLast((start) => start.index <= index)?.session ?? 0;
      sink.onVideo(
        { ...timing, track, index, session, numbers, data, init: inits.video },
        data.length > 0 ? transfer : NO_TRANSFER,
      );
      return;
    }
    const audio = entry?.tracks.find((candidate) => candidate.track === TRACK_AUDIO);
    if (!audio || entry?.index !== index) throw new Error(`audio part ${index} does not follow its entry`);
    const captureTime = entry.captureTime + audio.start - entry.start;
    const part = { track, index, numbers, data, init: inits.audio, captureTime, hold: entry.hold };
    if (data.length > 0) sink.onAudio({ ...readTiming(data, audio.timescale), ...part }, transfer);
    else sink.onAudio({ ...NO_FRAMES, start: audio.start, end: audio.start, ...part });
  };

  const handleChunk = ({ track, index, data, captureTime, numbers, nextPosition }: Chunk) => {
    const [transfer, { session }] = [meter.finish(data.length), numbers];
    const span = {
      track,
      index,
      data,
      numbers: numbers.end > numbers.first ? numbers : undefined,
      chunk: { captureTime, nextPosition },
    };
    if (track !== TRACK_AUDIO) {
      sink.onVideo({ ...readTiming(data, VIDEO_TIMESCALE), ...span, session, init: inits.video }, transfer);
      return;
    }
    const timing = readTiming(data, readTimescale(inits.audio.data));
    // The frames that complete a hold entry follow it.
    sink.onAudio({ ...timing, ...span, init: inits.audio, captureTime, hold: entry?.index === index && entry.hold }, transfer);
  };

  const handleMessage = (message: Message) => {
    switch (message.type) {
      case "status":
        return sink.onState(message);
      case "entry":
        entry = message.entry;
        if (recentEntries.push(entry) > MAX_RECENT_ENTRIES) recentEntries.shift();
        if (entry.session && entry.session !== sessionStarts.at(-1)?.session) sessionStarts.push(entry);
        return stream.hasAudio && handleEntry(entry);
      case "init":
        inits[message.track === TRACK_AUDIO ? "audio" : "video"] = message;
        return;
      case "part":
        return handlePart(message);
      case "chunk":
        return handleChunk(message);
      case "gap":
        return message.track === stream.video && message.cause !== CAUSE_KEYFRAME && stream.video && sink.onVideoGap(message.to);
      case "switch":
        return sink.onSwitch(message.track === TRACK_AUDIO ? 0 : message.track, message.index);
      case "move":
        return sink.onMove(message.url, message.site);
      case "end":
        throw new StatusError({ [END_UNAUTHORIZED]: 401, [END_SHUTDOWN]: 503 }[message.reason] ?? 410);
    }
  };

  const decoder = new PushDecoder(() => meter.begin());
  const response = await requestPush(stream, cmcdQuery);
  await meter.readBody(response, (bytes) => {
    for (const message of decoder.decode(bytes)) {
      controller.signal.throwIfAborted();
      handleMessage(message);
    }
  });
}
