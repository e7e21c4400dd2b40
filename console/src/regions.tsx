import type { JSX } from "preact";
import type { Overview, Region, Site } from "./api";
import { countViewers, formatMilliseconds, Panel, RungBar, StateBadge } from "./common";
import { FaultButtons, type Testbed } from "./testbed";

interface Context {
  overview: Overview;
  testbed?: Testbed;
}

function SiteRow({ site, overview, testbed }: Context & { site: Site }): JSX.Element {
  const isReachable = site.state !== "unreachable";
  return (
    <tr data-site={site.name}>
      <td class="site-name">{site.name}</td>
      <td>
        <StateBadge state={site.state} />
      </td>
      <td class={site.congested ? "number warning" : "number"}>
        {isReachable ? `${site.congested ? "congested · " : ""}${formatMilliseconds(site.round_trip_ms)}` : "–"}
      </td>
      <td class={site.delay_ms > overview.budget_ms ? "number warning" : "number"}>
        {site.delay_ms > 0 ? formatMilliseconds(site.delay_ms) : "–"}
      </td>
      <td class="number">{countViewers(site.viewers).toLocaleString("en")}</td>
      <td>
        <RungBar viewers={site.viewers} />
      </td>
      <td>
        <FaultButtons site={site.name} testbed={testbed} />
      </td>
    </tr>
  );
}

function RegionRows({ region, overview, testbed }: Context & { region: Region }): JSX.Element {
  const isRegion = (name: string): boolean => overview.regions.some((other) => other.name === name);
  const links = overview.links.filter((link) => link.from === region.name && link.to !== region.name && isRegion(link.to));
  return (
    <tbody>
      <tr class="region" data-site={region.name}>
        <th title={`Active controller: ${region.controller || "none"}`}>{region.name}</th>
        <td>
          <StateBadge state={region.state} />
        </td>
        <td colSpan={4} class="links">
          {links.map((link) => (
            <span key={link.to} class={link.congested ? "link warning" : "link"}>
              → {link.to} {formatMilliseconds(link.round_trip_ms)}
              {link.congested && " · congested"}
            </span>
          ))}
        </td>
        <td>
          <FaultButtons site={region.name} testbed={testbed} />
        </td>
      </tr>
      {region.sites.map((site) => (
        <SiteRow key={site.name} site={site} overview={overview} testbed={testbed} />
      ))}
    </tbody>
  );
}

export function Regions({ overview, testbed }: Context): JSX.Element {
  return (
    <Panel id="regions" title="Regions, sites and links">
      <table>
        <thead>
          <tr>
            <th>Site</th>
            <th>State</th>
            <th class="number">Link round trip</th>
            <th class="number">p99 delay</th>
            <th class="number">Viewers</th>
            <th>By rung</th>
            <th />
          </tr>
        </thead>
        {overview.regions.map((region) => (
          <RegionRows key={region.name} region={region} overview={overview} testbed={testbed} />
        ))}
      </table>
    </Panel>
  );
}
