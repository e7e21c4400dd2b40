package shows

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/storage/archive"
)

// The package reaches other nodes only through these interfaces, so that the simulation runs real services in virtual time.

// environment is a service.Environment whose Transport is an interface.
type environment struct {
	*service.Environment
	Transport peerNetwork
}

func newEnvironment(env *service.Environment) *environment {
	return &environment{env, transportNetwork{env.Transport}}
}

type bytesHandler = func(ctx context.Context, from string, request []byte) ([]byte, error)

// peerNetwork is the part of transport.Transport that the package uses.
type peerNetwork interface {
	Now() time.Time
	CheckClock() error
	GetLag() time.Duration
	Peer(name string) transport.PeerStatus
	callBytes(ctx context.Context, name, method string, request []byte) ([]byte, error)
	serveBytes(method string, handler bytesHandler)
}

type transportNetwork struct{ *transport.Transport }

func (n transportNetwork) callBytes(ctx context.Context, name, method string, request []byte) ([]byte, error) {
	return transport.CallBytes(ctx, n.Transport, name, method, request)
}

func (n transportNetwork) serveBytes(method string, handler bytesHandler) {
	transport.ServeBytes(n.Transport, method, handler)
}

// logReader is the part of replica.Reader that the package uses.
type logReader interface {
	ReadPart(ctx context.Context, key media.PartKey) ([]byte, error)
	ScanFrom(ctx context.Context, channelID string, index uint64, visit func(*media.IndexRecord), onGap func(nextIndex uint64) error) error
}

type notificationPoster interface {
	TryDelivery(ctx context.Context, notification webhook.Notification, maxAge time.Duration) (isSettled bool)
}

// dependencies are what a Service uses beside its environment.
type dependencies struct {
	log    Log
	reader logReader
	// archive is nil if the node has none.
	archive         archive.Store
	poster          notificationPoster
	runPeriodically func(ctx context.Context, interval time.Duration, task func())
}
