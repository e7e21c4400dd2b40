package transport

import (
	"context"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// The requests and responses of each method are one Message.Flow, so no number of calls delays audio or the calls of other methods.

// refusalFlow has the responses to calls whose handler does not run.
const refusalFlow = "refusal"

type urgencyKey struct{}

// WithUrgency returns a context whose calls are a second flow of their method, which its other calls cannot fill.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// callOptions end the header of a request.
type callOptions struct{ acceptsChunks, isUrgent bool }

func (o callOptions) appendTo(header []byte) []byte {
	for _, isSet := range [...]bool{o.acceptsChunks, o.isUrgent} {
		if header = append(header, 0); isSet {
			header[len(header)-1] = 1
		}
	}
	return header
}

func readCallOptions(fields *wire.Reader) callOptions {
	readFlag := func() bool { return fields.Len() > 0 && fields.ReadUvarint() == 1 }
	return callOptions{acceptsChunks: readFlag(), isUrgent: readFlag()}
}

func (o callOptions) getFlow(method string) string {
	if o.isUrgent {
		return method + " urgent"
	}
	return method
}

func (t *Transport) isFlowFull(peer, flow string) bool {
	if peer == t.self.Name {
		return false
	}
	p, now := t.lockPeer(peer)
	defer p.unlock(now)
	return p.link.IsFlowFull(flow)
}
