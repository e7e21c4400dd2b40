import { formatChannelUrl, type Session } from "./protocol.js";
import { type ChannelSource, limitSignal } from "./session.js";
import { fetchOk } from "./stream.js";

const REPORT_TIMEOUT = 3000;

/** Tells the edge what is playing, at the interval that the edge asks for. Times are in ms. */
export class Reporter {
  readonly #source: ChannelSource;
  #interval: number;
  #dueTime: number;

  readonly #joinTime: number;
  /** From the join until the first update, which follows the start of playout. The first report has it. */
  #startDelay: number | undefined;
  #hasReported = false;

  constructor(source: ChannelSource, session: Session, joinTime: number) {
    this.#joinTime = joinTime;
    this.#source = source;
    this.#interval = session.report_interval_ms ?? 0;
    // A random phase makes the reports sample viewing time evenly.
    this.#dueTime = performance.now() + 1000 + Math.random() * this.#interval;
  }

  update(now: number, status: { rung: string; delay: number | undefined; edgeUrl: string | undefined }): void {
    this.#startDelay ??= Math.max(Math.round(now - this.#joinTime), 1);
    if (this.#interval <= 0 || now < this.#dueTime || !status.edgeUrl) return;
    this.#dueTime = now + this.#interval;
    const { channel, token, signal } = this.#source;
    const startDelay = this.#hasReported ? "" : `,msd=${this.#startDelay}`;
    this.#hasReported = true;
    const cmcd = encodeURIComponent(`com.livedge-rung=${status.rung},ltc=${Math.round(status.delay ?? 0)}${startDelay}`);
    fetchOk(`${formatChannelUrl(status.edgeUrl, channel, token)}report?CMCD=${cmcd}`, limitSignal(signal, REPORT_TIMEOUT))
      .then(async (response) => {
        this.#interval = (await response.json()).report_interval_ms;
        this.#dueTime = now + this.#interval;
      })
      .catch(() => {}); // The streams detect a failed edge.
  }
}
