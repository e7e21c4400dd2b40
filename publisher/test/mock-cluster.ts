// Regional nodes behind a mock WebSocket, in virtual time. They save and acknowledge each frame at once.
import assert from "node:assert/strict";
import type { TestContext } from "node:test";

const ONE_WAY_DELAY = 10;

function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [(value % 128) + 128, ...encodeVarint(Math.floor(value / 128))];
}

function encodeMessage(type: number, fields: (number | string)[]): ArrayBuffer {
  const body = fields.flatMap((field) =>
    typeof field === "string" ? [field.length, ...Buffer.from(field)] : encodeVarint(field),
  );
  return Uint8Array.of(type, body.length >> 8, body.length & 255, ...body).buffer;
}

/** Returns the first count varints of body. */
function decodeVarints(body: Uint8Array, count: number): number[] {
  const values = [0];
  for (let [index, scale] = [0, 1]; values.length <= count; index++) {
    const byte = body[index] ?? 0;
    values.push((values.pop() ?? 0) + (byte % 128) * scale);
    scale = byte < 128 ? 1 : scale * 128;
    if (byte < 128) values.push(0);
  }
  return values;
}

interface MockSocket {
  url: string;
  lane?: number;
  /** The epoch of the latest Start. */
  epoch?: number;
  onmessage?: ((event: { data: ArrayBuffer }) => void) | null;
}

export class MockCluster {
  readonly replicaUrls = ["ws://a", "ws://b", "ws://c"];
  readonly sockets = new Set<MockSocket>();
  /** The traffic of these nodes waits. */
  readonly silentUrls = new Set(["ws://down"]);
  losesAcknowledgements = false;
  withholdsCredit = false;
  withholdsResume = false;
  /** Fragments are only counted in unsavedVideoBytes. */
  starvesVideo = false;
  unsavedVideoBytes = 0;
  /** The number of URLs in the latest Standbys. */
  standbyCount = 0;
  generation = 2;
  clockOffset = 1.8e15;
  /** The header of each frame that has arrived, without is_backlog. */
  readonly frames = new Map<string, string>();
  readonly sessions = new Set<number>();
  readonly discontinuities = new Set<number>();
  resentCount = 0;
  backlogCount = 0;
  hasEnded = false;
  /** Unless it is undefined, a newer session publishes. An origin of an earlier release takes no backlog then. */
  replacedOrigin: "current" | "earlier release" | undefined;
  private originUrl = "";
  private epoch = 0;
  private now = 1000;
  private inTransit: { socket: MockSocket; dueAt: number; deliver(): void }[] = [];
  private tick = () => {};

  constructor(context: TestContext) {
    const cluster = this;
    context.mock.method(performance, "now", () => this.now);
    context.mock.method(globalThis, "setInterval", (tick: () => void) => {
      this.tick = tick;
    });
    class Socket implements MockSocket {
      static readonly OPEN = 1;
      readyState = 0;
      bufferedAmount = 0;
      onopen: (() => void) | null = null;

      constructor(readonly url: string) {
        cluster.sockets.add(this);
        cluster.transmit(this, () => {
          this.readyState = Socket.OPEN;
          this.onopen?.();
        });
      }

      send(bytes: Uint8Array): void {
        for (let rest = Buffer.from(bytes); rest.length > 0; rest = rest.subarray(3 + rest.readUInt16BE(1))) {
          const [type, body] = [rest.readUInt8(0), rest.subarray(3, 3 + rest.readUInt16BE(1))];
          cluster.transmit(this, () => cluster.handleMessage(this, type, body));
        }
      }

      close(): void {
        cluster.sockets.delete(this);
      }
    }
    Object.assign(globalThis, { WebSocket: Socket });
  }

  async advance(duration: number): Promise<void> {
    for (const end = this.now + duration; this.now < end; this.now += ONE_WAY_DELAY) {
      this.tick();
      for (const item of this.inTransit.splice(0).filter(({ socket }) => this.sockets.has(socket))) {
        if (item.dueAt > this.now || this.silentUrls.has(item.socket.url)) this.inTransit.push(item);
        else item.deliver();
      }
      await new Promise(setImmediate);
    }
  }

  moveOrigin(url: string): void {
    [this.originUrl, this.epoch] = [url, this.epoch + 1];
    for (const socket of this.sockets) this.sendRoute(socket);
  }

  refuse(url: string, code: number): void {
    for (const socket of this.sockets) if (socket.url === url) this.send(socket, 3, code, "refused");
  }

  private transmit(socket: MockSocket, deliver: () => void): void {
    this.inTransit.push({ socket, dueAt: this.now + ONE_WAY_DELAY, deliver });
  }

  private send(socket: MockSocket, type: number, ...fields: (number | string)[]): void {
    this.transmit(socket, () => socket.onmessage?.({ data: encodeMessage(type, fields) }));
  }

  private sendRoute(socket: MockSocket): void {
    const urls = [...new Set([this.originUrl || "ws://a", ...this.replicaUrls])];
    const term = socket.url === this.originUrl ? [1, this.generation, this.epoch] : [0, 0, 0];
    if (socket.lane === 0) this.send(socket, 2, ...term, socket.url, urls.length, ...urls, 2);
  }

  private acknowledge(track: number, number: number): void {
    const control = [...this.sockets].find(({ lane, epoch }) => lane === 0 && epoch === this.epoch);
    if (control && !this.losesAcknowledgements) this.send(control, 11, track, number, 1, 1, 0, ...new Array<number>(9).fill(0));
  }

  private handleMessage(socket: MockSocket, type: number, body: Buffer): void {
    const [first = 0, second = 0, third = 0, fourth = 0] = decodeVarints(body, 4);
    const isCurrent = socket.epoch === this.epoch;
    if (type === 1) {
      socket.lane = first;
      this.sendRoute(socket);
    } else if (type === 10 && this.starvesVideo) {
      this.unsavedVideoBytes += body.length;
    } else if (type === 13) {
      this.standbyCount = first;
    } else if (type === 4) {
      this.send(socket, 5, first, 2 * (this.clockOffset + 1000 * this.now));
    } else if (type === 6 && (!this.originUrl || this.silentUrls.has(this.originUrl))) {
      this.moveOrigin(socket.url);
    } else if (type === 7 && this.replacedOrigin && (decodeVarints(body, 14)[13] !== 1 || this.replacedOrigin !== "current")) {
      this.send(socket, 3, 2, "replaced");
    } else if (type === 7) {
      socket.epoch = second;
      this.sessions.add(third);
      if (socket.lane === 0 && !this.withholdsResume) this.send(socket, 14, first, second);
    } else if (type === 9 && isCurrent) {
      const [identity, header] = [`${first}/${third}`, body.subarray(0, -1).toString("hex")];
      assert.equal(header, this.frames.get(identity) ?? header, `frame ${identity} has changed`);
      this.resentCount += Number(this.frames.has(identity));
      this.backlogCount += body.readUInt8(body.length - 1);
      this.discontinuities.add(body.readUInt8(body.length - 2));
      this.frames.set(identity, header);
      if (first === 1) this.acknowledge(first, third);
    } else if (type === 10 && isCurrent) {
      const dataSize = body.length - [first, second, third, fourth].flatMap(encodeVarint).length;
      if (fourth + dataSize === third) this.acknowledge(first, second);
    } else if (type === 12 && isCurrent) {
      this.hasEnded = first === 1;
      this.send(socket, 12, first);
    } else if (type === 16 && isCurrent && !this.withholdsCredit) {
      this.send(socket, 17, first, 5);
    }
  }
}
