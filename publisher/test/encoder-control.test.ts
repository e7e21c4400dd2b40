import assert from "node:assert/strict";
import { test } from "node:test";
import { EncoderControl, fitSize, type PicturePlan, type UplinkState } from "../src/encoder-control";

const FREE_UPLINK: UplinkState = { targetBitrate: Infinity, videoWait: 0, needsKeyframe: false };

/** A camera of 1920 by 1080 and an encoder that exceeds its bitrate by outputFactor. */
class Camera {
  private time = 0;
  private readonly control: EncoderControl;

  constructor(maxBitrate = 2e6) {
    this.control = new EncoderControl(maxBitrate);
  }

  run(seconds: number, uplink: Partial<UplinkState>, { frameRate = 30, outputFactor = 1 } = {}): PicturePlan[] {
    return Array.from({ length: seconds * frameRate }).flatMap((_, index) => {
      this.time += 1000 / frameRate;
      const jitter = [0, 9, -6][index % 3] ?? 0;
      const plan = this.control.planPicture(this.time + jitter, { width: 1920, height: 1080 }, { ...FREE_UPLINK, ...uplink });
      this.control.addOutput((outputFactor * (plan?.bitrate ?? 0)) / 8 / 30);
      return plan ?? [];
    });
  }
}

const countKeyframes = (plans: PicturePlan[]) => plans.filter(({ isKeyframe }) => isKeyframe).length;

test("a picture keeps its orientation, gets even sides and is never enlarged", () => {
  assert.deepEqual(fitSize({ width: 1080, height: 1920 }, 1), { width: 720, height: 1280 });
  assert.deepEqual(fitSize({ width: 1600, height: 1200 }, 0.5), { width: 480, height: 360 });
  assert.deepEqual(fitSize({ width: 641, height: 481 }, 1), { width: 640, height: 480 });
});

test("a free uplink gets every picture up to 30 a second, and a keyframe each second", () => {
  const plans = new Camera().run(10, {});
  assert.deepEqual([plans.length, countKeyframes(plans), plans.at(-1)?.bitrate, plans.at(-1)?.size.width], [300, 10, 2e6, 1280]);
  const fastCount = new Camera().run(10, {}, { frameRate: 60 }).length;
  assert.ok(fastCount >= 300 && fastCount <= 310, `${fastCount} pictures`);
});

test("a low target applies at once with half the size, and the full size returns at a keyframe", () => {
  const camera = new Camera();
  camera.run(1.5, {});
  assert.deepEqual(camera.run(1, { targetBitrate: 4e5 })[0], {
    size: { width: 640, height: 360 },
    bitrate: 4e5,
    isKeyframe: true,
  });
  assert.equal(camera.run(5, { targetBitrate: 1e6 }).at(-1)?.size.width, 640);
  const plans = camera.run(3, { targetBitrate: 1e7 });
  assert.equal(plans.find(({ size }) => size.width === 1280)?.isKeyframe, true);
  assert.equal(plans.at(-1)?.bitrate, 2e6);
});

test("a low maximum keeps one size", () => {
  for (const maxBitrate of [3e5, 7e5, 8e5, 1e6]) {
    assert.equal(new Set(new Camera(maxBitrate).run(10, {}).map(({ size }) => size.width)).size, 1);
  }
});

test("an encoder that exceeds the target loses pictures, but not on a free uplink", () => {
  const count = new Camera().run(20, { targetBitrate: 3e5 }, { outputFactor: 2 }).length;
  assert.ok(count >= 300 && count <= 330, `${count} pictures`);
  assert.equal(new Camera().run(20, {}, { outputFactor: 2 }).length, 600);
});

test("a long wait lowers the bitrate without a target, and a short one does not", () => {
  const camera = new Camera();
  camera.run(1, {});
  camera.run(0.3, { videoWait: 300 });
  assert.equal(camera.run(1, {})[0]?.bitrate, 2e6);
  camera.run(1, { videoWait: 300 });
  const plans = camera.run(4, {});
  assert.deepEqual([plans[0]?.bitrate, plans.at(-1)?.bitrate], [5e5, 2e6]);
});

test("pictures are skipped while video waits, and a requested keyframe comes within 300 ms", () => {
  const camera = new Camera();
  assert.equal(camera.run(1, { videoWait: 300 }).length, 0);
  assert.equal(countKeyframes(camera.run(3, { needsKeyframe: true })), 10);
});
