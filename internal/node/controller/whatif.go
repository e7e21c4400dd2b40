package controller

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
)

// LossPrediction is the answer of GET /v1/placement/what-if.
type LossPrediction struct {
	Region string `json:"region"`
	// Loss is how the lost site or link affects Region.
	Loss placement.Loss `json:"loss"`
	placement.WhatIf
}

func (a *routes) predictLoss(writer http.ResponseWriter, request *http.Request) error {
	region, loss, err := describeLoss(a.env.Directory.Members(), request.FormValue("site"), request.FormValue("link"))
	if err != nil {
		return httpjson.Errorf(http.StatusBadRequest, "%w", err)
	}
	answer, found := queryControllers(request.Context(), a.env, query{Losses: map[string]placement.Loss{region: loss}})[region]
	switch {
	case !found:
		return fmt.Errorf("no controller is active for region %q", region)
	case answer.Error != "":
		return httpjson.Errorf(http.StatusConflict, "%s", answer.Error)
	}
	return httpjson.Write(writer, http.StatusOK, LossPrediction{Region: region, Loss: loss, WhatIf: answer.WhatIf})
}

// describeLoss returns the effect of losing site, or the link "FROM,TO" from a
// regional site to an edge site or to another regional site, and its region.
func describeLoss(members *cluster.Members, site, link string) (region string, loss placement.Loss, err error) {
	from, to, _ := strings.Cut(link, ",")
	if (site == "") == (link == "") {
		return "", loss, fmt.Errorf("exactly one of site %.80q and link %.80q must be set", site, link)
	}
	if link != "" && (!slices.Contains(members.Regions(), from) || from == to) {
		return "", loss, fmt.Errorf("link %.80q must be a region, a comma and another site", link)
	}
	affected := site + to
	if edges := members.InSite(cluster.RoleEdge, affected); len(edges) > 0 {
		if region = edges[0].Region; site != "" {
			return region, placement.Loss{Site: site}, nil
		}
		if from != region {
			return "", loss, fmt.Errorf("link %.80q is not in use: site %q is fed from region %q", link, to, region)
		}
		loss.DetouredSites = []string{affected}
	} else if region = affected; slices.Contains(members.Regions(), region) {
		for _, node := range members.InRegion(cluster.RoleEdge, region) {
			loss.DetouredSites = append(loss.DetouredSites, node.Site)
		}
		slices.Sort(loss.DetouredSites)
		loss.DetouredSites = slices.Compact(loss.DetouredSites)
	} else {
		return "", loss, fmt.Errorf("site %.80q is not in the cluster", affected)
	}
	if from == "" {
		from = region
	}
	loss.DetourRoundTrip = float64(measureDetour(members, from, region).Milliseconds())
	return region, loss, nil
}

// measureDetour returns the least round-trip time that a path from one region to
// another gains by passing through a third. Within one region, it is the round
// trip to the nearest other region.
func measureDetour(members *cluster.Members, from, to string) time.Duration {
	var detours []time.Duration
	for _, via := range members.Regions() {
		if via == from || via == to {
			continue
		}
		detour := members.RoundTrip(via, to)
		if from != to {
			detour = max(detour+members.RoundTrip(from, via)-members.RoundTrip(from, to), 0)
		}
		detours = append(detours, detour)
	}
	if len(detours) == 0 {
		return 0
	}
	return slices.Min(detours)
}
