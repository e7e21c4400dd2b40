export { Broadcast, type BroadcastOptions, type BroadcastStats, checkSupport } from "./broadcast";
export { PublishError, type PublishErrorCode } from "./errors";
export { type EncodedFrame, FramePublisher, type PublisherOptions, type PublisherStats } from "./frame-publisher";
export { type Acknowledgement, AUDIO_TRACK, VIDEO_TRACK } from "./protocol";
export { type ChannelStatus, fetchStatus, type ShowEvent, type StatusRequest } from "./status";
