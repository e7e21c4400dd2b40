import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { type Channel, type ClusterNode, callApi } from "./api";
import { ActionButton, DialogButton } from "./dialog";
import { RecordingDialog } from "./recording";
import { ShowsDialog } from "./shows";

/** The responses in which this page has set a stream key, by channel. The cluster stores only a key's hash. */
const keyResponses = new Map<string, Channel>();

export function rememberStreamKey(channel: Channel): void {
  keyResponses.set(channel.id, channel);
}

/** Every regional node accepts a host. Returns the URL in field of a ready one, preferably a replica. */
function selectNodeUrl(channel: Channel, nodes: ClusterNode[], field: "rtmp_url" | "ingest_url"): string | undefined {
  const replicas = channel.replicas.flatMap((name) => nodes.filter((node) => node.name === name));
  return [...replicas, ...nodes].find((node) => node[field] && node.state === "ready" && !node.draining)?.[field];
}

interface UrlFieldProps {
  label: string;
  name: string;
  url: string;
  /** The name of the copy button, if the URL is complete. */
  copyName: string | undefined;
}

function UrlField({ label, name, url, copyName }: UrlFieldProps): JSX.Element {
  const [copiedUrl, setCopiedUrl] = useState<string>();
  const copyUrl = async (): Promise<void> => {
    await navigator.clipboard.writeText(url);
    setCopiedUrl(url);
  };
  return (
    <>
      <label class="muted" for={name}>
        {label}
      </label>
      <input id={name} name={name} readOnly value={url} />
      {copyName && <ActionButton name={copyName} label={copiedUrl === url ? "Copied" : "Copy"} run={copyUrl} />}
    </>
  );
}

function PublishUrl({ channel, nodes }: { channel: Channel; nodes: ClusterNode[] }): JSX.Element {
  const response = keyResponses.get(channel.id);
  const key = response?.stream_key_id === channel.stream_key_id ? response?.stream_key : undefined;
  const [rtmpUrl, ingestUrl] = [selectNodeUrl(channel, nodes, "rtmp_url"), selectNodeUrl(channel, nodes, "ingest_url")];
  const streamUrl = rtmpUrl ? `${rtmpUrl}/live/${channel.id}` : channel.rtmp_urls[0];
  const pageUrl = ingestUrl ? `${ingestUrl}/publish/${channel.id}` : channel.publish_url?.split("#")[0];
  const replaceKey = async (): Promise<void> => {
    rememberStreamKey(await callApi<Channel>(`/v1/channels/${channel.id}/stream-key`, "POST"));
  };
  return (
    <>
      {pageUrl && (
        <div class="publish">
          <UrlField label="Seller's page" name="page-url" url={`${pageUrl}#key=${key ?? ""}`} copyName={key && "copy-page"} />
        </div>
      )}
      <div class="publish">
        <UrlField label="RTMP" name="publish-url" url={`${streamUrl}?key=${key ?? ""}`} copyName={key && "copy"} />
        <ActionButton
          name="key"
          label={`New key for ${channel.id}`}
          warning="A host with the old key is disconnected."
          run={replaceKey}
        />
        <small class="muted">
          {key
            ? "Copy a URL now: a reload forgets its key."
            : "The cluster does not store the key. Append yours to a URL, or set a new one to copy it whole."}
        </small>
      </div>
    </>
  );
}

/** Returns the protocol of the channel's host if that cannot resend frames, for which the release is always "saved". */
function findDirectProtocol(channel: Channel, nodes: ClusterNode[]): string | undefined {
  const hosts = nodes.flatMap((node) => node.hosts ?? []);
  return hosts.find((host) => host.channel === channel.id && host.protocol !== "native")?.protocol.toUpperCase();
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
  const isImmediate = channel.release === "immediate";
  const directProtocol = findDirectProtocol(channel, props.nodes);
  const releaseLimit = directProtocol
    ? `This has no effect on the present host, which connects by ${directProtocol}.`
    : "This has no effect on a host that connects directly by RTMP, SRT or WHIP.";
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
        <DialogButton
          name="shows"
          label="Shows"
          renderDialog={(close) => <ShowsDialog channel={props.channel} onClose={close} />}
        />
        <ActionButton
          name="release"
          label="Show before saving"
          isPressed={isImmediate}
          warning={
            isImmediate
              ? undefined
              : `${releaseLimit} With a native or browser host, viewers get frames sooner. If the origin's site and the host fail together, the recording can lack the last of them.`
          }
          run={() => callApi(path, "PATCH", { release: isImmediate ? "saved" : "immediate" })}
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
