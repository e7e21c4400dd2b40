// Package httpjson has the request and response conventions of the management API.
package httpjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// MaxBodyBytes limits a request body.
const MaxBodyBytes = 64 << 10

// Error is an error with an HTTP status.
type Error struct {
	Status int
	Err    error
}

func (e *Error) Error() string { return e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// Errorf returns an Error with status.
func Errorf(status int, format string, arguments ...any) error {
	return &Error{Status: status, Err: fmt.Errorf(format, arguments...)}
}

// HandlerFunc is a handler that reports a failure by returning it, before it
// has written anything. An error without a status is a failure of another node: 503.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

func (h HandlerFunc) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := h(w, r)
	if err == nil {
		return
	}
	status := http.StatusServiceUnavailable
	if statusError, found := errors.AsType[*Error](err); found {
		status = statusError.Status
	}
	_ = Write(w, status, map[string]string{"error": err.Error()})
}

// Write sends value as JSON.
func Write(w http.ResponseWriter, status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // The client has gone if this fails.
	return nil
}

// Read decodes the request's body into target and rejects unknown keys. An
// empty body leaves target unchanged.
func Read(w http.ResponseWriter, r *http.Request, target any) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return Errorf(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", MaxBodyBytes)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return Errorf(http.StatusRequestTimeout, "request body is incomplete after %d bytes and the read timeout", len(body))
	} else if err != nil {
		return Errorf(http.StatusBadRequest, "read request body: %w", err)
	}
	if !utf8.Valid(body) {
		return Errorf(http.StatusBadRequest, "request body must be UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(target)
	if typeError, found := errors.AsType[*json.UnmarshalTypeError](err); found {
		field := typeError.Field[strings.LastIndex(typeError.Field, ".")+1:]
		return Errorf(http.StatusBadRequest, "%s cannot be a JSON %s", cmp.Or(field, "the request body"), typeError.Value)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return Errorf(http.StatusBadRequest, "decode request body: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Errorf(http.StatusBadRequest, "request body has content after its JSON value")
	}
	return nil
}

// ReadTime returns the RFC 3339 query parameter name, or the zero time if it is empty.
func ReadTime(r *http.Request, name string) (time.Time, error) {
	value := r.URL.Query().Get(name)
	if value == "" {
		return time.Time{}, nil
	}
	// An unescaped "+" in a UTC offset arrives as a space.
	parsed, err := time.Parse(time.RFC3339Nano, strings.ReplaceAll(value, " ", "+"))
	if err != nil {
		return time.Time{}, Errorf(http.StatusBadRequest, "%s %.80q must be an RFC 3339 time such as 2027-01-08T15:04:05Z", name, value)
	}
	return parsed, nil
}

// ReadInteger returns the query parameter name, or fallback if it is empty.
func ReadInteger(r *http.Request, name string, fallback, minimum, maximum int) (int, error) {
	value := r.URL.Query().Get(name)
	if value == "" {
		return fallback, nil
	}
	parsed, err := strconv.Atoi(value)
	if err != nil || parsed < minimum || parsed > maximum {
		return 0, Errorf(http.StatusBadRequest, "%s %.80q must be an integer from %d to %d", name, value, minimum, maximum)
	}
	return parsed, nil
}

// ReadChoice returns the query parameter name, which must be empty or one of choices.
func ReadChoice(r *http.Request, name string, choices ...string) (string, error) {
	value := r.URL.Query().Get(name)
	if value != "" && !slices.Contains(choices, value) {
		return "", Errorf(http.StatusBadRequest, "%s %.80q must be one of %q", name, value, choices)
	}
	return value, nil
}

// ReadBearerToken returns the token of the Authorization header, or "".
func ReadBearerToken(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// RequireToken passes a request to next only if isValid accepts its bearer token.
func RequireToken(next http.Handler, isValid func(token string) bool) HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if token := ReadBearerToken(r); token == "" || !isValid(token) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return Errorf(http.StatusUnauthorized, "the Authorization header must be \"Bearer\" and a valid API token")
		}
		next.ServeHTTP(w, r)
		return nil
	}
}

// DescribeRoutingErrors returns mux with its own answers, 404 and 405, in the format of other errors.
func DescribeRoutingErrors(mux *http.ServeMux) HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		handler, pattern := mux.Handler(r)
		if pattern != "" {
			mux.ServeHTTP(w, r)
			return nil
		}
		handler.ServeHTTP(headerOnlyWriter{w}, r)
		if allowed := w.Header().Get("Allow"); allowed != "" {
			return Errorf(http.StatusMethodNotAllowed, "method %.20q of %.200q must be one of %s", r.Method, r.URL.Path, allowed)
		}
		return Errorf(http.StatusNotFound, "path %.200q is not in the API", r.URL.Path)
	}
}

// headerOnlyWriter lets a handler set headers, and discards its status and body.
type headerOnlyWriter struct{ http.ResponseWriter }

func (headerOnlyWriter) WriteHeader(int)                {}
func (headerOnlyWriter) Write(body []byte) (int, error) { return len(body), nil }
