import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { type Channel, type ClusterNode, callApi } from "./api";
import { ActionButton, DialogButton } from "./dialog";
import { RecordingDialog } from "./recording";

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
      {key && <ActionButton name="copy" label={copiedUrl === shownUrl ? "Copied" : "Copy"} run={copyUrl} />}
      <ActionButton
        name="key"
        label={`New key for ${channel.id}`}
        warning="A host with the old key is disconnected."
        run={replaceKey}
      />
      <small class="muted">
        {key
          ? "Copy the publish URL now: a reload forgets its key."
          : "The cluster does not store the key. Append yours to this URL, or set a new one to copy it whole."}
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
