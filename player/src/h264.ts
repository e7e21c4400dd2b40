// Edits H.264 slice headers (ITU-T H.264, section 7.3) so that decoding can start at a keyframe that is no IDR picture.
import type { Bytes } from "./protocol.js";

const [NAL_SLICE, NAL_IDR_SLICE, NAL_SPS, NAL_PPS] = [1, 5, 7, 8];
const [SLICE_B, SLICE_I, SLICE_SP, SLICE_SI] = [1, 2, 3, 4];
const PROFILES_WITH_CHROMA_FORMAT = [44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244];
/** The number of operands of each memory_management_control_operation. */
const OPERAND_COUNTS = [0, 1, 1, 2, 1, 0, 1];
const NAL_LENGTH_SIZE = 4;

/** Returns the NAL units of a sample. */
function splitUnits(sample: Bytes): Bytes[] {
  const view = new DataView(sample.buffer, sample.byteOffset, sample.length);
  const units = [];
  for (let start = NAL_LENGTH_SIZE; start < sample.length;) {
    const end = start + view.getUint32(start - NAL_LENGTH_SIZE);
    units.push(sample.subarray(start, end));
    start = end + NAL_LENGTH_SIZE;
  }
  return units;
}

function joinUnits(units: Bytes[]): Bytes {
  const sample = new Uint8Array(units.reduce((size, unit) => size + NAL_LENGTH_SIZE + unit.length, 0));
  let offset = 0;
  for (const unit of units) {
    new DataView(sample.buffer).setUint32(offset, unit.length);
    sample.set(unit, offset + NAL_LENGTH_SIZE);
    offset += NAL_LENGTH_SIZE + unit.length;
  }
  return sample;
}

function getUnitType(unit: Bytes): number {
  return (unit[0] ?? 0) & 31;
}

/** Reports whether sample has a slice of a picture other than an IDR picture. A keyframe of that kind starts an open GOP. */
export function isNonIdrPicture(sample: Bytes): boolean {
  return splitUnits(sample).some((unit) => getUnitType(unit) === NAL_SLICE);
}

/** Reports whether sample has a slice with nal_ref_idc 0. */
export function isNonReferencePicture(sample: Bytes): boolean {
  return splitUnits(sample).some((unit) => unit[0] === NAL_SLICE);
}

/** Reads a NAL unit without its emulation prevention bytes. Throws RangeError at its end. */
class BitReader {
  readonly bytes: Bytes;
  /** The index of the next bit. It starts after the NAL unit header. */
  position = 8;

  constructor(unit: Bytes) {
    this.bytes = unit.filter((byte, index) => byte !== 3 || unit[index - 1] !== 0 || unit[index - 2] !== 0);
  }

  readBits(count = 1): number {
    let value = 0;
    for (const end = this.position + count; this.position < end; this.position++) {
      const byte = this.bytes[this.position >> 3];
      if (byte === undefined) throw new RangeError(`the NAL unit ends at bit ${this.position}`);
      value = 2 * value + ((byte >> (7 - (this.position & 7))) & 1);
    }
    return value;
  }

  /** Reads ue(v), or skips se(v). */
  readUnsigned(): number {
    let zeroCount = 0;
    while (!this.readBits()) zeroCount++;
    return 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  skipCodes(count: number): void {
    for (let index = 0; index < count; index++) this.readUnsigned();
  }
}

function skipScalingList(reader: BitReader, size: number): void {
  for (let [index, scale] = [0, 8]; index < size && scale !== 0; index++) {
    const code = reader.readUnsigned();
    scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 255;
  }
}

function readSequenceSet(reader: BitReader) {
  const profile = reader.readBits(24) >> 16;
  const id = reader.readUnsigned();
  let [chromaFormat, hasSeparatePlanes] = [1, 0];
  if (PROFILES_WITH_CHROMA_FORMAT.includes(profile)) {
    chromaFormat = reader.readUnsigned();
    if (chromaFormat === 3) hasSeparatePlanes = reader.readBits();
    reader.skipCodes(2);
    const hasScalingMatrix = reader.readBits(2) & 1;
    for (let list = 0; hasScalingMatrix && list < (chromaFormat === 3 ? 12 : 8); list++)
      if (reader.readBits()) skipScalingList(reader, list < 6 ? 16 : 64);
  }
  const [frameNumberBits, orderType] = [reader.readUnsigned() + 4, reader.readUnsigned()];
  const orderBits = orderType === 0 ? reader.readUnsigned() + 4 : 0;
  const hasOrderDelta = orderType === 1 && !reader.readBits();
  if (orderType === 1) {
    reader.skipCodes(2);
    reader.skipCodes(reader.readUnsigned());
  }
  reader.skipCodes(1);
  reader.readBits();
  reader.skipCodes(2);
  const hasChroma = chromaFormat > 0 && !hasSeparatePlanes;
  return { id, hasChroma, hasSeparatePlanes, frameNumberBits, orderBits, hasOrderDelta, allowsFields: !reader.readBits() };
}

function readPictureSet(reader: BitReader) {
  const [id, sequenceId] = [reader.readUnsigned(), reader.readUnsigned()];
  const [isCabac, hasBottomOrder] = [reader.readBits(), reader.readBits()];
  if (reader.readUnsigned() > 0) throw new RangeError("slice groups are not supported");
  const referenceCounts = [reader.readUnsigned() + 1, reader.readUnsigned() + 1];
  const [weightsP, weightsB] = [reader.readBits() === 1, reader.readBits(2) === 1];
  reader.skipCodes(3);
  const [hasDeblockingControl, hasRedundantCount] = [reader.readBits(2) >> 1, reader.readBits()];
  return {
    id,
    sequenceId,
    isCabac,
    hasBottomOrder,
    referenceCounts,
    weightsP,
    weightsB,
    hasDeblockingControl,
    hasRedundantCount,
  };
}

type SequenceSet = ReturnType<typeof readSequenceSet>;
type PictureSet = ReturnType<typeof readPictureSet>;
/** The bits from start up to end. */
type BitRange = [start: number, end: number];

/** Skips the fields of a slice header from direct_spatial_mv_pred_flag to pred_weight_table. */
function skipReferenceLists(reader: BitReader, sliceType: number, sequence: SequenceSet, picture: PictureSet): void {
  if (sliceType === SLICE_I || sliceType === SLICE_SI) return;
  if (sliceType === SLICE_B) reader.readBits();
  let counts = picture.referenceCounts.slice(0, sliceType === SLICE_B ? 2 : 1);
  if (reader.readBits()) counts = counts.map(() => reader.readUnsigned() + 1);
  for (const _ of counts) if (reader.readBits()) while (reader.readUnsigned() !== 3) reader.skipCodes(1);
  if (!(sliceType === SLICE_B ? picture.weightsB : picture.weightsP)) return;
  reader.skipCodes(sequence.hasChroma ? 2 : 1);
  for (let remaining = counts.reduce((sum, count) => sum + count); remaining > 0; remaining--) {
    if (reader.readBits()) reader.skipCodes(2);
    if (sequence.hasChroma && reader.readBits()) reader.skipCodes(4);
  }
}

/** Skips the fields of a slice header after dec_ref_pic_marking. */
function skipHeaderEnd(reader: BitReader, sliceType: number, picture: PictureSet): void {
  reader.skipCodes(picture.isCabac && sliceType !== SLICE_I && sliceType !== SLICE_SI ? 2 : 1);
  if (sliceType === SLICE_SP) reader.readBits();
  if (sliceType >= SLICE_SP) reader.skipCodes(1);
  if (picture.hasDeblockingControl && reader.readUnsigned() !== 1) reader.skipCodes(2);
}

/** Returns the slice of reader, which is at the end of its header, without the bits of removed. */
function removeHeaderBits(reader: BitReader, removed: BitRange[], isCabac: boolean): Bytes {
  const [headerEnd, bits] = [reader.position, [] as number[]];
  const copyBits = (start: number, end: number) => {
    for (reader.position = start; reader.position < end;) bits.push(reader.readBits());
  };
  let position = 0;
  for (const [start, end] of removed) {
    copyBits(position, start);
    position = end;
  }
  // CABAC data starts at a byte boundary. CAVLC data follows the header directly, and ends with a 1 and alignment.
  copyBits(position, isCabac ? headerEnd : 8 * reader.bytes.length);
  if (!isCabac) bits.length = bits.lastIndexOf(1) + 1;
  while (bits.length % 8) bits.push(Number(isCabac));
  const unit: number[] = [];
  const appendByte = (byte: number) => {
    if (byte <= 3 && unit.at(-1) === 0 && unit.at(-2) === 0) unit.push(3);
    unit.push(byte);
  };
  for (let index = 0; index < bits.length; index += 8)
    appendByte(bits.slice(index, index + 8).reduce((byte, bit) => 2 * byte + bit));
  if (isCabac) reader.bytes.subarray(Math.ceil(headerEnd / 8)).forEach(appendByte);
  if (unit.at(-1) === 0) unit.push(3);
  return Uint8Array.from(unit);
}

/**
 * Removes the commands that unmark reference pictures from before the first sample, a keyframe
 * with its parameter sets. A decoder that started there lacks those, and Chromium's fails on them.
 */
export class MarkingFilter {
  readonly #sequenceSets = new Map<number, SequenceSet>();
  readonly #pictureSets = new Map<number, PictureSet>();
  /** The frame_num of the latest reference picture, and how far it has advanced since the keyframe. */
  #frameNumber: number | undefined;
  #keyframeDistance = 0;

  /** Takes the samples in decoding order. Returns sample itself if it needs no change, or if it cannot be parsed. */
  filterSample(sample: Bytes): Bytes {
    try {
      const units = splitUnits(sample);
      const filtered = units.map((unit) => this.#filterUnit(unit));
      return filtered.every((unit, index) => unit === units[index]) ? sample : joinUnits(filtered);
    } catch (error) {
      if (error instanceof RangeError) return sample; // The decoder reports what is malformed.
      throw error;
    }
  }

  #filterUnit(unit: Bytes): Bytes {
    const [type, isReference] = [getUnitType(unit), (unit[0] ?? 0) >> 5 > 0];
    if (type === NAL_IDR_SLICE) this.#keyframeDistance = Infinity;
    if (this.#keyframeDistance === Infinity) return unit;
    if (type === NAL_SPS) {
      const set = readSequenceSet(new BitReader(unit));
      this.#sequenceSets.set(set.id, set);
    } else if (type === NAL_PPS) {
      const set = readPictureSet(new BitReader(unit));
      this.#pictureSets.set(set.id, set);
    }
    return type === NAL_SLICE && isReference ? this.#filterSlice(unit) : unit;
  }

  #filterSlice(unit: Bytes): Bytes {
    const reader = new BitReader(unit);
    reader.skipCodes(1);
    const [sliceType, picture] = [reader.readUnsigned() % 5, this.#pictureSets.get(reader.readUnsigned())];
    const sequence = picture && this.#sequenceSets.get(picture.sequenceId);
    if (!picture || !sequence) return unit;
    reader.readBits(2 * sequence.hasSeparatePlanes);
    const frameNumber = reader.readBits(sequence.frameNumberBits);
    this.#keyframeDistance += (frameNumber - (this.#frameNumber ?? frameNumber)) & (2 ** sequence.frameNumberBits - 1);
    this.#frameNumber = frameNumber;
    const isField = sequence.allowsFields && reader.readBits() === 1;
    reader.readBits(Number(isField) + sequence.orderBits);
    const hasBottomOrder = picture.hasBottomOrder && !isField && (sequence.orderBits > 0 || sequence.hasOrderDelta);
    reader.skipCodes(Number(sequence.hasOrderDelta) + Number(hasBottomOrder) + picture.hasRedundantCount);
    skipReferenceLists(reader, sliceType, sequence, picture);
    const removed = reader.readBits() ? this.#findStaleCommands(reader, isField) : [];
    if (removed.length === 0) return unit;
    skipHeaderEnd(reader, sliceType, picture);
    return removeHeaderBits(reader, removed, picture.isCabac === 1);
  }

  /** Reads the commands of dec_ref_pic_marking. Commands 1 and 3 name a picture by its distance, in frames or in fields. */
  #findStaleCommands(reader: BitReader, isField: boolean): BitRange[] {
    const [first, stale] = [reader.position, [] as BitRange[]];
    let keptCount = 0;
    for (
      let start = first, command = reader.readUnsigned();
      command !== 0;
      start = reader.position, command = reader.readUnsigned()
    ) {
      const [difference = 0] = Array.from({ length: OPERAND_COUNTS[command] ?? 0 }, () => reader.readUnsigned());
      if ((command === 1 || command === 3) && (difference + 1) >> Number(isField) > this.#keyframeDistance)
        stale.push([start, reader.position]);
      else keptCount++;
    }
    if (keptCount > 0 || stale.length === 0) return stale;
    // A decoder may have made up the missing pictures, which only the sliding window then removes.
    // The first bit of a command is 0, and becomes adaptive_ref_pic_marking_mode_flag.
    return [
      [first - 1, first],
      [first + 1, reader.position],
    ];
  }
}
