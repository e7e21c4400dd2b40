// hls.js takes only I pictures for keyframes. With intra refresh, it would find none to start at after a seek.
import { encodeFragment, isKeyframe, readSamples } from "../src/fmp4.js";
import type { Bytes } from "../src/protocol.js";

const PACKET_SIZE = 188;
/** payload_unit_start_indicator and the PID of a replay's video. */
const PICTURE_START = 0x4100;
const HAS_ADAPTATION_FIELD = 0x20;
const RANDOM_ACCESS_INDICATOR = 0x40;

/** Returns, for each picture in the transport stream of a replay, whether it is a keyframe. */
export function listKeyframeFlags(segment: ArrayBuffer): boolean[] {
  const [view, flags] = [new DataView(segment), [] as boolean[]];
  for (let offset = 0; offset + PACKET_SIZE <= view.byteLength; offset += PACKET_SIZE)
    if (view.getUint16(offset + 1) === PICTURE_START)
      flags.push(
        Boolean(view.getUint8(offset + 3) & HAS_ADAPTATION_FIELD && view.getUint8(offset + 5) & RANDOM_ACCESS_INDICATOR),
      );
  return flags;
}

/** Returns fragment with a sync sample for each true element of keyframeFlags, if those describe its pictures. */
export function markKeyframes(fragment: Bytes, keyframeFlags: boolean[]): Bytes {
  const { start, samples } = readSamples(fragment);
  if (samples.length !== keyframeFlags.length || samples.every((sample, index) => isKeyframe(sample) || !keyframeFlags[index]))
    return fragment;
  return encodeFragment(
    start,
    samples.map((sample, index) => (keyframeFlags[index] ? { ...sample, flags: 0 } : sample)),
  );
}
