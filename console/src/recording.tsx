import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Channel, callApi } from "./api";
import { Selector } from "./common";
import { Dialog } from "./dialog";

/** The most that a preview loads, which is seven minutes at 2.5 Mbit/s. */
const maxClipBytes = 128 << 20;
const boxHeaderBytes = 8;

/** Returns file, a prefix of a fragmented MP4 file, up to the end of its last complete fragment. */
async function cutAtFragment(file: Blob): Promise<Blob> {
  let [offset, fragmentEnd] = [0, 0];
  while (offset + boxHeaderBytes <= file.size) {
    const header = await file.slice(offset, offset + boxHeaderBytes).arrayBuffer();
    offset += Math.max(new DataView(header).getUint32(0), boxHeaderBytes);
    if (offset <= file.size && new TextDecoder().decode(header.slice(4)) === "mdat") fragmentEnd = offset;
  }
  return file.slice(0, fragmentEnd, file.type);
}

/**
 * Loads at most maxClipBytes of the recording at url. A video element would
 * read all of a fragmented file, however large, before it plays.
 */
async function fetchClip(
  url: string,
  signal: AbortSignal,
  onProgress: (size: number) => void,
): Promise<{ file: Blob; isCut: boolean }> {
  const response = await fetch(url, { signal });
  if (!response.ok || !response.body) {
    const content = await response.json().catch(() => undefined);
    throw new Error(content?.error ?? `the recording returned status ${response.status}`);
  }
  const [reader, chunks] = [response.body.getReader(), [] as BlobPart[]];
  const joinChunks = (): Blob => new Blob(chunks, { type: "video/mp4" });
  for (let size = 0; size < maxClipBytes;) {
    const { value } = await reader.read();
    if (!value) return { file: joinChunks(), isCut: false };
    chunks.push(value);
    size += value.length;
    onProgress(size);
  }
  await reader.cancel();
  return { file: await cutAtFragment(joinChunks()), isCut: true };
}

interface Preview {
  /** It is set once the range is known to have media. */
  downloadUrl?: string;
  megabytes?: number;
  clipUrl?: string;
  isCut?: boolean;
  error?: string;
}

interface RecordingProps {
  channel: Channel;
  isOnAir: boolean;
  serverTime: string;
  onClose(): void;
}

export function RecordingDialog({ channel, isOnAir, serverTime, onClose }: RecordingProps): JSX.Element {
  // The last minutes have nothing of a show that ended before them.
  const [minutes, setMinutes] = useState(isOnAir ? "5" : "");
  const [preview, setPreview] = useState<Preview>({});
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    const update = (change: Preview) => signal.aborted || setPreview((previous) => ({ ...previous, ...change }));
    const loadPreview = async (): Promise<void> => {
      const from = minutes && `&from=${new Date(Date.parse(serverTime) - Number(minutes) * 60_000).toISOString()}`;
      const downloadUrl = (await callApi<{ path: string }>(`/v1/channels/${channel.id}/recording-links`, "POST")).path + from;
      const { file, isCut } = await fetchClip(downloadUrl, signal, (size) =>
        update({ downloadUrl, megabytes: Math.round(size / 1e6) }),
      );
      signal.throwIfAborted();
      const clipUrl = URL.createObjectURL(file);
      signal.addEventListener("abort", () => URL.revokeObjectURL(clipUrl));
      update({ clipUrl, isCut });
    };
    setPreview({});
    loadPreview().catch((error: Error) => update({ error: `No recording: ${error.message}` }));
    return () => controller.abort();
  }, [channel.id, minutes]);
  const showError = (): void => setPreview({ ...preview, error: "This browser cannot play the recording." });
  return (
    <Dialog title={`Recording of ${channel.id}`} onClose={onClose}>
      <div class="tools">
        <Selector
          label="Range"
          value={minutes}
          options={[
            ["1", "Last minute"],
            ["5", "Last 5 minutes"],
            ["30", "Last 30 minutes"],
            ["", "Everything retained"],
          ]}
          onSelect={setMinutes}
        />
        {preview.downloadUrl && (
          <a href={preview.downloadUrl} download={`${channel.id}.mp4`}>
            Download
          </a>
        )}
      </div>
      {preview.error && <p class="warning">{preview.error}</p>}
      {!preview.error && !preview.clipUrl && <p class="muted">Loading… {preview.megabytes ?? 0} MB</p>}
      {!preview.error && preview.clipUrl && <video src={preview.clipUrl} controls autoplay muted onError={showError} />}
      {preview.isCut && <p class="warning">The preview has only the start of this range. The download has all of it.</p>}
    </Dialog>
  );
}
