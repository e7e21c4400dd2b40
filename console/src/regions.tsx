import type { JSX } from "preact";
import type { Overview, Region, Site, ViewersByRung } from "./api";
import { countViewers, Delay, Panel, RungBar, RungLegend, StateBadge } from "./common";
import { formatMilliseconds } from "./labels";
import { FaultButtons, type Testbed } from "./testbed";
import { ViewerCount } from "./viewer-count";

interface Context {
  overview: Overview;
  testbed?: Testbed;
}

function isReporting(site: Site): boolean {
  return !["unreachable", "unknown"].includes(site.state);
}

/** The cells with the greatest delay and the viewers of sites. */
function PlaybackCells({ sites, budget }: { sites: Site[]; budget: number }): JSX.Element {
  const [viewers, delays] = [sumViewers(sites), sites.flatMap(({ delay_ms }) => delay_ms ?? [])];
  return (
    <>
      <td class="number">
        <Delay playback={{ viewers, delay_ms: delays.length > 0 ? Math.max(...delays) : null }} budget={budget} />
      </td>
      <td class="number">
        {sites.length === 0 || sites.some(isReporting) ? <ViewerCount count={countViewers(viewers)} /> : "?"}
      </td>
      <td class="wide">
        <RungBar viewers={viewers} />
      </td>
    </>
  );
}

function SiteRow({ site, overview, testbed }: Context & { site: Site }): JSX.Element {
  return (
    <tr data-site={site.name}>
      <td class="site-name name">{site.name}</td>
      <td>
        <StateBadge state={site.state} problems={site.problems} />
      </td>
      <td class={`number wide ${site.congested ? "warning" : ""}`} title={site.congested ? "Congested" : undefined}>
        {isReporting(site) ? `${site.congested ? "! " : ""}${formatMilliseconds(site.round_trip_ms)}` : "–"}
      </td>
      <PlaybackCells sites={[site]} budget={overview.budget_ms} />
      <FaultButtons site={site.name} testbed={testbed} />
    </tr>
  );
}

function RegionRows({ region, overview, testbed }: Context & { region: Region }): JSX.Element {
  const isRegion = (name: string): boolean => overview.regions.some((other) => other.name === name);
  const links = overview.links.filter((link) => link.from === region.name && link.to !== region.name && isRegion(link.to));
  return (
    <tbody>
      <tr class="region" data-site={region.name}>
        <th class="name" title={`Active controller: ${region.controller || "none"}`}>
          {region.name}
        </th>
        <td>
          <StateBadge state={region.state} problems={region.problems} />
        </td>
        <td class="wide" />
        <PlaybackCells sites={region.sites} budget={overview.budget_ms} />
        <FaultButtons site={region.name} testbed={testbed} />
      </tr>
      <tr>
        <td colSpan={6} class="links site-name wide">
          {links.map((link) => (
            <span key={link.to} class={link.congested ? "link warning" : "link"}>
              → {link.to} {formatMilliseconds(link.round_trip_ms)}
              {link.congested && " · congested"}
            </span>
          ))}
        </td>
      </tr>
      {region.sites.map((site) => (
        <SiteRow key={site.name} site={site} overview={overview} testbed={testbed} />
      ))}
    </tbody>
  );
}

export function listSites(overview: Overview): Site[] {
  return overview.regions.flatMap((region) => region.sites);
}

export function sumViewers(sites: Site[]): ViewersByRung {
  const total: ViewersByRung = {};
  for (const site of sites) {
    for (const [rung, count] of Object.entries(site.viewers)) total[rung] = (total[rung] ?? 0) + count;
  }
  return total;
}

/** Every member has a row of constant height, so that a fault moves no button. */
export function Regions({ overview, testbed, error }: Context & { error?: Error }): JSX.Element {
  return (
    <Panel id="regions" title="Regions and sites" error={error}>
      <table class="fixed">
        <thead>
          <tr>
            <th>Site</th>
            <th class="status">State</th>
            <th class="number wide delay">Link</th>
            <th class="number delay">p99 delay</th>
            <th class="number viewers">Viewers</th>
            <th class="wide rungs">By rung</th>
            {testbed && <th class="faults">Test faults</th>}
          </tr>
        </thead>
        {overview.regions.map((region) => (
          <RegionRows key={region.name} region={region} overview={overview} testbed={testbed} />
        ))}
      </table>
      <RungLegend viewers={sumViewers(listSites(overview))} />
    </Panel>
  );
}
