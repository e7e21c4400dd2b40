package service

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerPanicIsLoggedAsAnErrorUnlessItIsAnAbort(t *testing.T) {
	for cause, expected := range map[error]bool{io.EOF: true, http.ErrAbortHandler: false} {
		var output strings.Builder
		env := &Environment{Logger: slog.New(slog.NewTextHandler(&output, nil))}
		handler := env.logPanics(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(cause) }))
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)) })
		require.Equal(t, expected, strings.Contains(output.String(), "level=ERROR"), "cause %v", cause)
	}
}
