package srt

import (
	"log/slog"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"
)

// rejectionTopic is the library's topic for the callers that it rejects itself.
const rejectionTopic = "handshake:recv:error"

// handshakeLog is a gosrt.Logger that logs at most one such rejection a second, since a caller needs no key to cause one.
type handshakeLog struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func newHandshakeLog(logger *slog.Logger) *handshakeLog {
	return &handshakeLog{logger: logger, limiter: rate.Sometimes{Interval: time.Second}}
}

func (l *handshakeLog) HasTopic(topic string) bool { return topic == rejectionTopic }
func (l *handshakeLog) Listen() <-chan gosrt.Log   { return nil }
func (l *handshakeLog) Close()                     {}

func (l *handshakeLog) Print(topic string, _ uint32, _ int, message func() string) {
	if l.HasTopic(topic) {
		l.limiter.Do(func() {
			l.logger.Warn("stream refused", "protocol", "srt", "error", message()+"; a caller needs SRT 1.4.1 or later, in live mode with its default options")
		})
	}
}
