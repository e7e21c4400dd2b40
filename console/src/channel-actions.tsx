import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Channel, type ClusterNode, callApi, type Polled } from "./api";
import { Selector } from "./common";
import { ActionButton, Dialog, DialogButton } from "./dialog";

/** The responses in which this page has set a stream key, by channel. The cluster stores only a key's hash. */
const keyResponses = new Map<string, Channel>();

export function rememberStreamKey(channel: Channel): void {
  keyResponses.set(channel.id, channel);
}

/** Every regional node accepts a host. Returns the URL at a ready one, preferably a replica, or else at the first replica. */
function selectPublishUrl(channel: Channel, nodes: ClusterNode[]): string | undefined {
  const replicas = channel.replicas.flatMap((name) => nodes.filter((node) => node.name === name));
  const node = [...replicas, ...nodes].find((node) => node.rtmp_url && node.state === "ready" && !node.draining);
  return node ? `${node.rtmp_url}/live/${channel.id}` : channel.rtmp_urls[0];
}

function PublishUrl({ channel, nodes }: { channel: Channel; nodes: ClusterNode[] }): JSX.Element {
  const response = keyResponses.get(channel.id);
  const key = response?.stream_key_id === channel.stream_key_id ? response?.stream_key : undefined;
  const [copiedUrl, setCopiedUrl] = useState<string>();
  const shownUrl = `${selectPublishUrl(channel, nodes)}?key=${key ?? ""}`;
  const copyUrl = async (): Promise<void> => {
    await navigator.clipboard.writeText(shownUrl);
    setCopiedUrl(shownUrl);
  };
  const replaceKey = async (): Promise<void> => {
    rememberStreamKey(await callApi<Channel>(`/v1/channels/${channel.id}/stream-key`, "POST"));
  };
  return (
    <div class="publish">
      <input aria-label="Publish URL" name="publish-url" readOnly value={shownUrl} />
      <ActionButton name="copy" label={copiedUrl === shownUrl ? "Copied" : "Copy"} run={copyUrl} />
      <ActionButton
        name="key"
        label={`New key for ${channel.id}`}
        warning="A host with the old key is disconnected."
        run={replaceKey}
      />
      <small class="muted">
        {key
          ? "Copy the publish URL now: a reload forgets its key."
          : "Append the stream key to the publish URL, or set a new one."}
      </small>
    </div>
  );
}

interface ActionsProps {
  channel: Channel;
  nodes: ClusterNode[];
  /** False if the show has ended or its state is unknown. */
  isOnAir: boolean;
  serverTime: string;
  onDelete(): void;
}

function RecordingDialog({ channel, isOnAir, serverTime, onClose }: ActionsProps & { onClose(): void }): JSX.Element {
  // The last minutes have nothing of a show that ended before them.
  const [minutes, setMinutes] = useState(isOnAir ? "5" : "");
  const [link, setLink] = useState<Polled<string>>({});
  useEffect(() => {
    const from = minutes && `&from=${new Date(Date.parse(serverTime) - Number(minutes) * 60_000).toISOString()}`;
    callApi<{ path: string }>(`/v1/channels/${channel.id}/recording-links`, "POST").then(
      ({ path }) => setLink({ value: path + from }),
      (error: Error) => setLink({ error }),
    );
  }, [channel.id, minutes]);
  const showError = (): void =>
    setLink({ ...link, error: new Error("Nothing is saved in this range, or the browser cannot play it.") });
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
        <a href={link.value} download={`${channel.id}.mp4`}>
          Download
        </a>
      </div>
      {link.error ? (
        <p class="warning">{link.error.message}</p>
      ) : (
        <video src={link.value} controls autoplay muted onError={showError} />
      )}
    </Dialog>
  );
}

export function ChannelActions(props: ActionsProps): JSX.Element {
  const { channel } = props;
  const path = `/v1/channels/${channel.id}`;
  const deleteChannel = async (): Promise<void> => {
    await callApi(path, "DELETE");
    keyResponses.delete(channel.id);
    props.onDelete();
  };
  return (
    <>
      <PublishUrl channel={channel} nodes={props.nodes} />
      <div class="tools">
        <DialogButton
          name="recording"
          label="Recording"
          renderDialog={(close) => <RecordingDialog {...props} onClose={close} />}
        />
        <ActionButton
          name="end"
          label={`${channel.ended ? "Reopen" : "End"} ${channel.id}`}
          isPressed={channel.ended}
          warning={channel.ended ? undefined : "The host is disconnected and delivery stops at every site. The recording stays."}
          run={() => callApi(path, "PATCH", { ended: !channel.ended })}
        />
        <ActionButton
          name="delete"
          label={`Delete ${channel.id}`}
          warning="The show ends, and its recordings become unreadable for good."
          run={deleteChannel}
        />
      </div>
    </>
  );
}
