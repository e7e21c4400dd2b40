import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { callApi, type Feed, type Gain, type Overview, type Pin, type Placement, type Polled } from "./api";
import { countLateAtSite, countViewers, Delay, Panel, Selector } from "./common";
import { ActionButton, Dialog, DialogButton } from "./dialog";
import {
  audioOnlyCap,
  capLabels,
  chunkLabels,
  cutLabels,
  defaultCut,
  formatAssignment,
  formatMilliseconds,
  formatReason,
} from "./labels";
import { ViewerCount } from "./viewer-count";

export function formatPin(pin: Pin): string {
  return `${formatAssignment(pin)}${pin.sites ? ` at ${pin.sites.join(", ")}` : ""}`;
}

function describePolicy({ frozen, pin }: Overview["policy"]): string {
  return `${frozen ? "frozen" : "automatic"}${pin ? `, all channels pinned to ${formatPin(pin)}` : ""}`;
}

/** The state of placement in the whole cluster, and the button that freezes it. */
export function PolicyControl({ policy, error }: { policy: Overview["policy"]; error?: Error }): JSX.Element {
  return (
    <span id="policy">
      <span class={error || policy.frozen || policy.pin ? "warning" : "muted"}>
        Placement {error ? "unknown" : describePolicy(policy)}
      </span>{" "}
      <ActionButton
        name="freeze"
        label={policy.frozen ? "Unfreeze" : "Freeze"}
        isPressed={policy.frozen}
        run={() => callApi("/v1/placement/freeze", "PUT", { frozen: !policy.frozen })}
      />
    </span>
  );
}

function PinDialog(props: { channelId: string; path: string; pin?: Pin; isFrozen: boolean; onClose(): void }): JSX.Element {
  const [cut, setCut] = useState(String(props.pin?.cut ?? defaultCut));
  const [cap, setCap] = useState(String(props.pin?.rendition_cap ?? 0));
  const [chunkLength, setChunkLength] = useState(String(props.pin?.chunk_ms ?? 0));
  const sites = props.pin?.sites;
  // An earlier cut than the default never gains anything.
  const cuts = Object.entries(cutLabels).filter(([value]) => Number(value) >= defaultCut || value === String(props.pin?.cut));
  const putPin = (): Promise<unknown> =>
    callApi(props.path, "PUT", { cut: Number(cut), chunk_ms: Number(chunkLength), rendition_cap: Number(cap), sites });
  return (
    <Dialog
      title={`Pin ${props.channelId} at ${sites?.join(", ") ?? "every site"}`}
      submitLabel="Pin"
      onSubmit={putPin}
      onClose={props.onClose}
    >
      <Selector label="Stages" name="cut" value={cut} options={cuts} onSelect={setCut} />
      <Selector
        label="Frames"
        name="chunks"
        value={chunkLength}
        options={Object.entries(chunkLabels)}
        onSelect={setChunkLength}
      />
      <Selector label="Renditions" name="cap" value={cap} options={Object.entries(capLabels)} onSelect={setCap} />
      {Number(cap) === audioOnlyCap && (
        <p role="alert" class="warning">
          Every viewer at {sites?.join(", ") ?? "every site"} loses the video until the pin is removed
          {props.isFrozen && " and placement is unfrozen"}.
        </p>
      )}
    </Dialog>
  );
}

function PinControl({ channelId, placement: { value, error }, isFrozen }: Omit<PlacementProps, "onSelectSite">): JSX.Element {
  const pin = value?.pin;
  const pinState = pin ? `Pinned to ${formatPin(pin)}` : "Not pinned";
  const path = `/v1/channels/${channelId}/placement/pin`;
  const renderDialog = (close: () => void): JSX.Element => (
    <PinDialog channelId={channelId} path={path} pin={pin} isFrozen={isFrozen} onClose={close} />
  );
  return (
    <>
      <span class={pin ? "warning" : "muted"}>{value && !error ? pinState : "Pin unknown"}</span>
      <DialogButton name="pin" label="Pin" renderDialog={renderDialog} />
      {value?.has_own_pin && <ActionButton name="unpin" label="Unpin" run={() => callApi(path, "DELETE")} />}
    </>
  );
}

function formatGain({ delay_ms: delay, edge_cpu_cores: cores }: Gain): string {
  return `${formatMilliseconds(delay)} for ${Number((-cores).toPrecision(2))} edge cores`;
}

/** Returns what a feed's chunks gain and cost against whole parts, or else what single frames would. */
function explainGain({ gain, single_frames_gain: framesGain }: Feed): string {
  if (gain && gain.delay_ms > 0) return ` · gains ${formatGain(gain)} against whole parts`;
  return framesGain && framesGain.delay_ms > 0 ? ` · single frames would gain ${formatGain(framesGain)}` : "";
}

function explainPlacement({ reason, dwell_ms: dwell }: Feed, isFrozen: boolean): string {
  if (reason === "released" && isFrozen) return `${formatReason(reason)}, but placement is frozen`;
  const wait = reason === "released" && dwell ? `, and stages can move in ${Math.ceil(dwell / 1000)} s` : "";
  return formatReason(reason) + wait;
}

interface PlacementProps {
  channelId: string;
  placement: Polled<Placement>;
  isFrozen: boolean;
  onSelectSite(site: string): void;
}

export function PlacementPanel({ channelId, placement, isFrozen, onSelectSite }: PlacementProps): JSX.Element {
  const { value, error } = placement;
  const tools = <PinControl channelId={channelId} placement={placement} isFrozen={isFrozen} />;
  return (
    <Panel id="placement" title="Placement" tools={tools} error={error}>
      <table>
        {value?.regions.map((region) => (
          <tbody key={region.name}>
            <tr class="region">
              <th>{region.name}</th>
              <td colSpan={3} class="muted text">
                {!region.controller && "unknown: no controller answers"}
                {region.controller && !region.unreachable_sites && region.sites.length === 0 && "no viewers"}
                {region.unreachable_sites && `unknown at ${region.unreachable_sites.join(", ")}`}
              </td>
            </tr>
            {region.sites.map((feed) => (
              <tr key={feed.site}>
                <td class="site-name">
                  <button type="button" class="plain" onClick={() => onSelectSite(feed.site)}>
                    {feed.site}
                  </button>
                </td>
                <td class="text">
                  {formatAssignment(feed)} <span class="muted">· {explainPlacement(feed, isFrozen) + explainGain(feed)}</span>
                </td>
                <td class={countLateAtSite(feed) > 0 ? "number wide warning" : "number wide muted"}>
                  <ViewerCount count={countViewers(feed.viewers)} /> {countViewers(feed.viewers) === 1 ? "viewer" : "viewers"}
                </td>
                <td class="number">
                  <Delay playback={feed} budget={value.budget_ms} />
                </td>
              </tr>
            ))}
          </tbody>
        ))}
      </table>
    </Panel>
  );
}
