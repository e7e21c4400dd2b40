import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Channel, callApi, type Polled } from "./api";
import { Selector } from "./common";
import { ActionButton, Dialog, DialogButton } from "./dialog";

/** The publish URLs whose keys this page has set, by channel. The cluster stores only a key's hash. */
const publishUrls = new Map<string, string>();

export function rememberPublishUrl(channel: Channel): void {
  publishUrls.set(channel.id, channel.rtmp_urls[0] ?? "");
}

function PublishUrl({ channel }: { channel: Channel }): JSX.Element {
  const url = publishUrls.get(channel.id);
  const [copiedUrl, setCopiedUrl] = useState<string>();
  const shownUrl = url ?? `${channel.rtmp_urls[0]}?key=`;
  const copyUrl = async (): Promise<void> => {
    await navigator.clipboard.writeText(shownUrl);
    setCopiedUrl(shownUrl);
  };
  const replaceKey = async (): Promise<void> => {
    rememberPublishUrl(await callApi<Channel>(`/v1/channels/${channel.id}/stream-key`, "POST"));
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
        {url
          ? "Copy the publish URL now: a reload forgets its key."
          : "Append the stream key to the publish URL, or set a new one."}
      </small>
    </div>
  );
}

function RecordingDialog({
  channel,
  serverTime,
  onClose,
}: {
  channel: Channel;
  serverTime: string;
  onClose(): void;
}): JSX.Element {
  const [minutes, setMinutes] = useState("5");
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

export function ChannelActions(props: { channel: Channel; serverTime: string; onDelete(): void }): JSX.Element {
  const { channel } = props;
  const path = `/v1/channels/${channel.id}`;
  const deleteChannel = async (): Promise<void> => {
    await callApi(path, "DELETE");
    publishUrls.delete(channel.id);
    props.onDelete();
  };
  return (
    <>
      <PublishUrl channel={channel} />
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
