package api

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/node/webhook"
)

const webhookSecretBytes = 32

func (s *Server) storeWebhook(r *http.Request, target webhook.Target) error {
	return s.registry.UpdateSetting(r.Context(), webhook.SettingKey, func(json.RawMessage) (json.RawMessage, error) {
		return json.Marshal(target)
	})
}

func (s *Server) putWebhook(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		URL string `json:"url"`
	}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	if parsed, err := url.Parse(request.URL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return httpjson.Errorf(http.StatusBadRequest, "url must be an absolute http or https URL")
	}
	target := webhook.Target{URL: request.URL, Secret: make([]byte, webhookSecretBytes)}
	rand.Read(target.Secret)
	if err := s.storeWebhook(r, target); err != nil {
		return err
	}
	return httpjson.Write(w, http.StatusOK, map[string]string{"url": target.URL, "secret": "whsec_" + base64.StdEncoding.EncodeToString(target.Secret)})
}

func (s *Server) getWebhook(w http.ResponseWriter, r *http.Request) error {
	target := webhook.GetTarget(s.env)
	if target.URL == "" {
		return httpjson.Errorf(http.StatusNotFound, "no webhook is set")
	}
	return httpjson.Write(w, http.StatusOK, map[string]string{"url": target.URL})
}

func (s *Server) deleteWebhook(w http.ResponseWriter, r *http.Request) error {
	if err := s.storeWebhook(r, webhook.Target{}); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
