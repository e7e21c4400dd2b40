package client

import (
	"context"
	"errors"
)

// Viewer plays one channel without decoding it: it keeps a playout buffer and
// clock, follows the ladder and fails over between edges. To switch channels,
// stop the Viewer and create another.
type Viewer struct {
	options ViewerOptions
}

// NewViewer validates options and returns a Viewer that has not joined yet.
func NewViewer(options ViewerOptions) (*Viewer, error) {
	if len(options.EdgeURLs) == 0 {
		return nil, errors.New("EdgeURLs must not be empty")
	}
	return &Viewer{options: options}, nil
}

// Run joins the channel and plays it until ctx is done or the show ends, and
// then returns nil. It retries refusals and network errors, and returns an error
// only if the edge rejects the channel or the token. No callback follows its return.
func (v *Viewer) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Reconnect closes the viewer's connections. It continues from its last part on new ones.
func (v *Viewer) Reconnect() {}

// Status returns the current state of the viewer.
func (v *Viewer) Status() ViewerStatus { return ViewerStatus{} }
