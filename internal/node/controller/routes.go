package controller

import (
	"context"
	"errors"
	"net/http"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/node/service"
)

type routes struct {
	env            *service.Environment
	settings       SettingsWriter
	findChannel    func(*http.Request) (*cluster.Channel, error)
	getTranscoding TranscodingSource
}

// TranscodingSource asks the origin of a channel for its transcoding stage.
type TranscodingSource func(ctx context.Context, env *service.Environment, channel string) transcoding.Status

// ListRoutes returns the placement routes of the management API by pattern. They
// work on any node. findChannel returns the channel of a request's {id}.
func ListRoutes(env *service.Environment, settings SettingsWriter, findChannel func(*http.Request) (*cluster.Channel, error), getTranscoding TranscodingSource) map[string]httpjson.HandlerFunc {
	a := &routes{env: env, settings: settings, findChannel: findChannel, getTranscoding: getTranscoding}
	return map[string]httpjson.HandlerFunc{
		"GET /v1/overview":                               a.getOverview,
		"GET /v1/timeline":                               a.getTimeline,
		"GET /v1/channels/{id}/placement":                a.getChannelPlacement,
		"PUT /v1/channels/{id}/placement/pin":            a.setChannelPin,
		"DELETE /v1/channels/{id}/placement/pin":         a.setChannelPin,
		"PUT /v1/channels/{id}/placement/reservation":    a.setReservation,
		"DELETE /v1/channels/{id}/placement/reservation": a.setReservation,
		"GET /v1/placement":                              a.getPolicy,
		"PUT /v1/placement/pin":                          a.setClusterPin,
		"DELETE /v1/placement/pin":                       a.setClusterPin,
		"PUT /v1/placement/freeze":                       a.setFrozen,
		"PUT /v1/placement/strategy":                     a.setStrategy,
		"GET /v1/placement/moves":                        a.listMoves,
		"GET /v1/placement/what-if":                      a.predictLoss,
	}
}

// readPin returns the pin of a PUT, or nil for a DELETE.
func (a *routes) readPin(writer http.ResponseWriter, request *http.Request) (pin *placement.Pin, err error) {
	if request.Method == http.MethodDelete {
		return nil, nil
	}
	var body struct {
		placement.Pin
		Cut *plan.Cut `json:"cut"`
	}
	if err := httpjson.Read(writer, request, &body); err != nil {
		return nil, err
	}
	if body.Cut == nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "cut is required")
	}
	body.Pin.Cut = *body.Cut
	if err := body.Validate(); err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%w", err)
	}
	return &body.Pin, a.validateSites(body.Sites)
}

func (a *routes) validateSites(sites []string) error {
	for _, site := range sites {
		if site == "" || len(a.env.Directory.Members().InSite(cluster.RoleEdge, site)) == 0 {
			return httpjson.Errorf(http.StatusBadRequest, "sites: %.80q is not an edge site", site)
		}
	}
	return nil
}

func (a *routes) setChannelPin(writer http.ResponseWriter, request *http.Request) error {
	channel, err := a.findChannel(request)
	if err != nil {
		return err
	}
	pin, err := a.readPin(writer, request)
	if err != nil {
		return err
	}
	if err := writePin(request.Context(), a.settings, channel.ID, pin); err != nil {
		return err
	}
	return httpjson.Write(writer, http.StatusOK, map[string]any{"pin": pin})
}

// updatePolicy stores the result of change and answers with it.
func (a *routes) updatePolicy(writer http.ResponseWriter, request *http.Request, change func(*placement.Policy)) error {
	policy, err := updatePolicy(request.Context(), a.env, a.settings, change)
	if err != nil {
		return err
	}
	return httpjson.Write(writer, http.StatusOK, policy)
}

func (a *routes) getPolicy(writer http.ResponseWriter, _ *http.Request) error {
	return httpjson.Write(writer, http.StatusOK, readSetting[placement.Policy](a.env, policyKey))
}

func (a *routes) setClusterPin(writer http.ResponseWriter, request *http.Request) error {
	pin, err := a.readPin(writer, request)
	if err != nil {
		return err
	}
	return a.updatePolicy(writer, request, func(policy *placement.Policy) { policy.Pin = pin })
}

func (a *routes) setFrozen(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Frozen *bool `json:"frozen"`
	}
	if err := httpjson.Read(writer, request, &body); err != nil {
		return err
	}
	if body.Frozen == nil {
		return httpjson.Errorf(http.StatusBadRequest, "frozen is required")
	}
	return a.updatePolicy(writer, request, func(policy *placement.Policy) { policy.Frozen = *body.Frozen })
}

func (a *routes) setStrategy(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Strategy string `json:"strategy"`
	}
	if err := httpjson.Read(writer, request, &body); err != nil {
		return err
	}
	if err := placement.ValidateStrategy(body.Strategy); err != nil {
		return httpjson.Errorf(http.StatusBadRequest, "%w", err)
	}
	return a.updatePolicy(writer, request, func(policy *placement.Policy) { policy.Strategy = body.Strategy })
}

func (a *routes) setReservation(writer http.ResponseWriter, request *http.Request) error {
	channel, err := a.findChannel(request)
	if err != nil {
		return err
	}
	var added []placement.Reservation
	if request.Method == http.MethodPut {
		var reservation placement.Reservation
		if err := httpjson.Read(writer, request, &reservation); err != nil {
			return err
		}
		reservation.Channel = channel.ID
		if err := errors.Join(reservation.Validate(), a.validateSites(reservation.Sites)); err != nil {
			return httpjson.Errorf(http.StatusBadRequest, "%w", err)
		}
		added = append(added, reservation)
	}
	return a.updatePolicy(writer, request, func(policy *placement.Policy) {
		policy.Reservations = append(removeReservation(policy.Reservations, channel.ID), added...)
	})
}

func (a *routes) listMoves(writer http.ResponseWriter, request *http.Request) error {
	since, err := httpjson.ReadTime(request, "since")
	if err != nil {
		return err
	}
	answers := queryControllers(request.Context(), a.env, query{MoveLimit: maxMoveCount, MovesSince: since})
	return httpjson.Write(writer, http.StatusOK, map[string]any{"moves": mergeMoves(answers, maxMoveCount)})
}
