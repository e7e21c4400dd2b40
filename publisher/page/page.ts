// The seller's page, at /publish/{channel}#key={stream_key}.
import { Broadcast, checkSupport, type ShowEvent } from "../src/publisher";
import { Devices, type Kind } from "./devices";
import { StatusPoller } from "./status-poller";
import { loadTabState, saveTabState } from "./tab-state";
import {
  CHANNEL_NOTICES,
  type ChannelState,
  describeAcceptedOutcome,
  describeDeviceError,
  describeEventData,
  describeFailure,
  describeOutcome,
  describeUplink,
  describeViewers,
  formatDuration,
  getChannelState,
  isolateText,
  MISSING_KEY,
  type Notice,
} from "./text";

const RENDER_INTERVAL = 100;
const MAX_EVENT_COUNT = 100;
/** Cancel replaces Go live, so it is disabled for this long, in ms, or a double tap would press both. */
const CANCEL_DELAY = 1000;

type Phase = "loading" | "preview" | "connecting" | "live" | "saving" | "ended";

function getElement<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

/** Changes only a text that differs, so that a screen reader does not repeat it. */
function setText(id: string, text: string): void {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** Moves the key from the address bar, where a screenshot or a shared link would have it, to the storage of this tab. */
function takeStreamKey(): string {
  const streamKey = new URLSearchParams(location.hash.slice(1)).get("key");
  try {
    if (streamKey) sessionStorage.setItem(location.pathname, streamKey);
    history.replaceState(null, "", location.pathname + location.search);
    return sessionStorage.getItem(location.pathname) ?? "";
  } catch {
    return streamKey ?? ""; // The browser blocks storage, so the key must stay in the address for a reload.
  }
}

function confirmAction(question: string, answer: string): Promise<boolean> {
  const dialog = getElement<HTMLDialogElement>("confirmation");
  setText("confirmation-text", question);
  setText("confirmation-accept", answer);
  dialog.showModal();
  return new Promise((resolve) => {
    const closeDialog = (isAccepted: boolean) => {
      resolve(isAccepted);
      dialog.close();
    };
    getElement("confirmation-accept").onclick = () => closeDialog(true);
    getElement("confirmation-cancel").onclick = dialog.oncancel = () => closeDialog(false);
  });
}

class SellerPage {
  /** The latest broadcast, also after its end. */
  lastBroadcast: Broadcast | undefined;
  private broadcast: Broadcast | undefined;
  private phase: Phase = "loading";
  private phaseStartTime = 0;
  private readonly tabState = loadTabState();
  /** A cause that only another link or browser removes, the latest problem with a device, and how the last show ended. */
  private blocker: Notice | undefined;
  private deviceError: Notice | undefined;
  private outcome: Notice | undefined;
  private wakeLock: WakeLockSentinel | undefined;
  private readonly credentials = { channel: location.pathname.split("/").at(-1) ?? "", streamKey: takeStreamKey() };
  private readonly poller = new StatusPoller(new URL("../socket", location.href).href.replace(/^http/, "ws"), this.credentials);
  private readonly devices = new Devices(
    () => this.applyDevices(),
    (kind) => void this.handleDeviceLoss(kind),
  );
  private readonly selects = {
    video: getElement<HTMLSelectElement>("camera"),
    audio: getElement<HTMLSelectElement>("microphone"),
  };

  async start(): Promise<void> {
    setText("channel", this.credentials.channel);
    setInterval(() => this.render(), RENDER_INTERVAL);
    addEventListener("hashchange", () => location.reload());
    this.blocker = this.credentials.streamKey ? await checkSupport().then(() => undefined, describeFailure) : MISSING_KEY;
    if (!this.blocker) {
      this.devices.setMuted(this.tabState.isMuted ?? false);
      this.addListeners();
      void this.poller.run(
        () => this.broadcast?.getStats().originUrl,
        () => this.addEvents(this.poller.status?.events ?? []),
      );
      await this.changeDevices(this.devices.open());
    }
    this.setPhase("preview");
  }

  private addListeners(): void {
    getElement("action").onclick = () => void this.runAction();
    getElement("mute").onclick = () => {
      this.devices.setMuted(!this.devices.isMuted);
      saveTabState(Object.assign(this.tabState, { isMuted: this.devices.isMuted }));
    };
    for (const [kind, select] of Object.entries(this.selects)) {
      select.onchange = () => void this.changeDevices(this.devices.select(kind as Kind, select.value));
    }
    navigator.mediaDevices.ondevicechange = () => void this.listDevices();
    addEventListener("online", () => this.broadcast?.reconnect());
    addEventListener("beforeunload", (event) => this.broadcast && event.preventDefault());
    addEventListener("pagehide", () => this.broadcast && this.recordDisconnect());
    document.addEventListener("visibilitychange", () => {
      if (document.hidden || !this.broadcast) return;
      // A phone takes the camera and the wake lock from a hidden page.
      void this.changeDevices(this.devices.open());
      void this.requestWakeLock();
    });
  }

  private async changeDevices(change: Promise<void>): Promise<void> {
    this.deviceError = await change.then(() => undefined, describeDeviceError);
    await this.listDevices();
  }

  /** Another microphone takes over by itself. Another camera may show what the seller does not intend to. */
  private handleDeviceLoss(kind: Kind): Promise<void> {
    return kind === "audio" ? this.changeDevices(this.devices.open([kind])) : this.listDevices();
  }

  private applyDevices(): void {
    const [preview, { stream }] = [getElement<HTMLVideoElement>("preview"), this.devices];
    if (preview.srcObject === stream) return;
    preview.srcObject = stream;
    preview.classList.toggle("mirrored", this.devices.findTrack("video")?.getSettings().facingMode === "user");
    this.broadcast?.setStream(stream);
  }

  private async listDevices(): Promise<void> {
    const devices = await navigator.mediaDevices.enumerateDevices();
    for (const [kind, select] of Object.entries(this.selects)) {
      const available = devices.filter((device) => device.kind === `${kind}input` && device.deviceId);
      select.replaceChildren(
        ...available.map(({ label, deviceId }, index) => new Option(label || `Device ${index + 1}`, deviceId)),
      );
      select.value = this.devices.findTrack(kind as Kind)?.getSettings().deviceId ?? "";
      select.disabled = available.length === 0;
    }
  }

  private async requestWakeLock(): Promise<void> {
    // Without one, the screen may lock during the show.
    this.wakeLock = await navigator.wakeLock?.request("screen").catch(() => undefined);
  }

  private recordDisconnect(): void {
    saveTabState(Object.assign(this.tabState, { disconnectTime: Date.now() }));
  }

  /** Returns undefined while this page broadcasts, or waits for a status. */
  private findChannelState(): ChannelState | undefined {
    const { status, isUnreachable } = this.poller;
    if (this.broadcast || this.phase === "connecting") return undefined;
    if (!status) return isUnreachable ? "unknown" : undefined;
    return getChannelState(status.state, Date.now() - (this.tabState.disconnectTime ?? 0));
  }

  private async runAction(): Promise<void> {
    const { broadcast, phase } = this;
    if (phase === "connecting") {
      broadcast?.close();
    } else if (phase === "saving") {
      if (await confirmAction("What is not uploaded yet will be missing from the recording.", "Stop uploading"))
        broadcast?.close();
    } else if (phase === "live") {
      if (!(await confirmAction("End the show for all viewers?", "End show")) || this.phase !== "live") return;
      this.setPhase("saving");
      broadcast?.finish().catch(() => {}); // runBroadcast reports the outcome.
    } else if (!this.devices.isReady) {
      await this.changeDevices(this.devices.open());
    } else if (
      this.findChannelState() !== "other-host" ||
      (await confirmAction("This disconnects the device that is live now.", "Take over"))
    ) {
      await this.runBroadcast();
    }
  }

  private async runBroadcast(): Promise<void> {
    this.outcome = undefined;
    getElement("events").replaceChildren();
    this.setPhase("connecting");
    void this.requestWakeLock();
    let error: unknown;
    try {
      const { stream } = this.devices;
      this.broadcast = await Broadcast.start({ ...this.credentials, socketUrls: this.poller.socketUrls, stream });
      this.lastBroadcast = this.broadcast;
      if (stream !== this.devices.stream) this.broadcast.setStream(this.devices.stream);
      error = await this.broadcast.done;
    } catch (cause) {
      error = cause;
    }
    const [stats, code] = [this.broadcast?.getStats(), (error as { code?: string } | undefined)?.code];
    if (code !== "closed" || this.phase !== "connecting") this.outcome = describeOutcome(error, stats);
    if ((code === "closed" || code === "encoder-failed") && stats?.savedFrames) this.recordDisconnect();
    this.broadcast = this.poller.status = undefined;
    void this.wakeLock?.release();
    getElement<HTMLDialogElement>("confirmation").close();
    this.setPhase(error ? "preview" : "ended");
  }

  private addEvents(events: ShowEvent[]): void {
    const list = getElement("events");
    for (const { type, data } of events) {
      const item = document.createElement("li");
      item.append(
        Object.assign(document.createElement("strong"), { textContent: isolateText(type) }),
        ` ${describeEventData(data)}`,
      );
      list.prepend(item);
      list.children[MAX_EVENT_COUNT]?.remove();
    }
  }

  private setPhase(phase: Phase): void {
    [this.phase, this.phaseStartTime] = [phase, performance.now()];
    this.render();
  }

  private findNotice(): Notice | undefined {
    if (this.blocker) return this.blocker;
    // An outcome with the same cause also has the number of lost frames.
    const refusal = this.poller.refusal && !this.broadcast && describeFailure(this.poller.refusal);
    if (refusal) return refusal[0] === this.outcome?.[0] ? this.outcome : refusal;
    if (this.broadcast?.getStats().isReplaced)
      return ["Another device has taken over this show", "Keep this page open until what it has captured is uploaded."];
    if (this.deviceError) return this.deviceError;
    for (const [kind, name] of [
      ["video", "camera"],
      ["audio", "microphone"],
    ] as const) {
      const track = this.devices.stream.getTracks().find((track) => track.kind === kind);
      if (track && track.readyState === "ended") return [`The ${name} has stopped`, `Choose a ${name} again.`];
      if (track?.muted) return [`The ${name} delivers nothing`, "Another application or the system has paused it."];
    }
    const videoError = this.broadcast?.getStats().videoError;
    if (videoError) return ["Viewers get no picture from this camera", `Choose another one. Cause: ${videoError}`];
    const state = this.findChannelState();
    if (!this.outcome) return state && CHANNEL_NOTICES[state];
    const [title, detail] = this.poller.status ? describeAcceptedOutcome(this.outcome) : this.outcome;
    return [title, state === "interrupted" ? `Viewers are on hold. ${detail}` : detail];
  }

  private render(): void {
    const stats = this.broadcast?.getStats();
    if (this.phase === "connecting" && stats?.savedFrames) [this.phase, this.phaseStartTime] = ["live", performance.now()];
    if (stats?.isReplaced && this.phase !== "saving") [this.phase, this.phaseStartTime] = ["saving", performance.now()];
    const { phase, devices } = this;
    const phaseDuration = performance.now() - this.phaseStartTime;
    const uplink = stats && describeUplink(stats);
    const goLive = devices.isReady || this.blocker || phase === "loading" ? "Go live" : "Try again";
    const labels: Record<Phase, [badge: string, action: string]> = {
      loading: ["Loading", goLive],
      preview: ["Not live", goLive],
      connecting: ["Connecting", "Cancel"],
      live: [stats?.originUrl ? `LIVE ${formatDuration(phaseDuration)}` : "Reconnecting", "End show"],
      saving: ["Saving", "Stop uploading"],
      ended: ["Ended", goLive],
    };
    document.body.dataset.phase = phase;
    setText("phase", labels[phase][0]);
    setText("action", labels[phase][1]);
    const isRefused = this.blocker !== undefined || (this.poller.refusal !== undefined && !this.broadcast);
    getElement<HTMLButtonElement>("action").disabled =
      isRefused || phase === "loading" || (phase === "connecting" && (!stats || phaseDuration < CANCEL_DELAY));

    const notice = this.findNotice();
    getElement("notice").hidden = !notice;
    setText("notice-title", notice?.[0] ?? "");
    setText("notice-detail", notice?.[1] ?? "");
    getElement("uplink").hidden = !uplink || (phase === "connecting" && !stats?.connectionError);
    getElement("uplink").dataset.health = uplink?.health ?? "";
    setText("uplink-title", uplink?.title ?? "");
    setText("uplink-detail", uplink?.detail ?? "");
    getElement("viewers").hidden = phase !== "live";
    setText("viewers", describeViewers(this.poller.status));
    getElement<HTMLButtonElement>("mute").disabled = !devices.findTrack("audio");
    getElement("mute").ariaPressed = String(devices.isMuted);
    setText("mute-label", devices.isMuted ? "Muted" : "Mute");
    getElement<HTMLMeterElement>("level").value = devices.measureLevel();
  }
}

const page = new SellerPage();
// For diagnosis in the browser's console: getBroadcastStats().
Object.assign(globalThis, { getBroadcastStats: () => page.lastBroadcast?.getStats() });
void page.start();
