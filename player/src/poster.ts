/** A join that is faster than this needs no picture, and does not share its link with one. In ms. */
const POSTER_DELAY = 250;

/** Shows a channel's thumbnail on a video element during a join, unless the page has set a poster of its own. */
export class Poster {
  readonly #element: HTMLMediaElement & { poster?: string };
  #joinTime: number | undefined;
  #isShown = false;

  constructor(element: HTMLMediaElement) {
    this.#element = element;
  }

  /** channelUrl is that of the channel that is being joined, and otherwise undefined. */
  update(now: number, channelUrl?: string): void {
    if (channelUrl === undefined) {
      if (this.#isShown) this.#element.removeAttribute("poster");
      [this.#joinTime, this.#isShown] = [undefined, false];
      return;
    }
    this.#joinTime ??= now;
    if (now - this.#joinTime >= POSTER_DELAY) this.show(channelUrl);
  }

  show(channelUrl: string): void {
    if (this.#element.poster !== "") return;
    // A page keeps an image by its URL, whatever its age.
    [this.#element.poster, this.#isShown] = [`${channelUrl}thumbnail.jpg?t=${Math.floor(Date.now() / 1000)}`, true];
  }
}
