package api

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
)

// maxAuditedLength bounds the path, and each name and value of a request, in the log.
const maxAuditedLength = 256

// auditedTextFields are the request fields whose text is logged. Any other may be a secret or a viewer's words.
var auditedTextFields = []string{"id", "type", "priority", "region", "site", "role", "release", "strategy", "channel", "transcode", "start", "end"}

// statusRecorder remembers the status of a response.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// auditChange logs the requests for pattern, unless it changes nothing. A request is logged
// before it runs too, because it can take effect although its node is lost before it answers.
func (s *Server) auditChange(pattern string, next http.Handler) http.Handler {
	if strings.HasPrefix(pattern, http.MethodGet) || strings.HasSuffix(pattern, "/playback-tokens") {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := []any{
			"request_id", rand.Text()[:12], "token_name", s.apiTokens.FindName(httpjson.ReadBearerToken(r)),
			"method", r.Method, "path", truncateText(r.URL.Path), "remote_address", r.RemoteAddr,
		}
		s.logAudit(r, "audit: request", request...)
		var body bytes.Buffer
		r.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(r.Body, &body), r.Body}
		recorder := &statusRecorder{ResponseWriter: w, status: http.StatusOK}
		next.ServeHTTP(recorder, r)
		s.logAudit(r, "audit: response", append(request, "status", recorder.status, "fields", describeFields(body.Bytes()))...)
	})
}

// logAudit logs at any log_level.
func (s *Server) logAudit(r *http.Request, message string, attributes ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(attributes...)
	_ = s.env.Logger.Handler().Handle(r.Context(), record) // The log is the only place that could report the error.
}

// describeFields returns the fields of the JSON object in body, with "omitted" for each value that may be confidential.
func describeFields(body []byte) map[string]any {
	var fields map[string]any
	_ = json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), &fields) // The status shows that a body was invalid.
	described := map[string]any{}
	for name, value := range fields {
		switch typed := value.(type) {
		case nil, bool, float64:
			// The decoder of a request matches keys in any case.
			if strings.EqualFold(name, "data") {
				value = "omitted"
			}
		case string:
			if value = "omitted"; slices.Contains(auditedTextFields, name) {
				value = truncateText(typed)
			}
		default:
			value = "omitted"
		}
		described[truncateText(name)] = value
	}
	return described
}

func truncateText(text string) string { return text[:min(len(text), maxAuditedLength)] }
