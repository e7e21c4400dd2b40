package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// replayHistory returns the result at the end of a history file, without Checked.
func replayHistory(path string, newRecorder func(*scenario.Scenario) history.Recorder) (*ShardResult, error) {
	trailer, err := history.Replay(path, func(content []byte) (history.Recorder, error) {
		var header ShardResult
		if err := errors.Join(json.Unmarshal(content, &header), header.validate()); err != nil {
			return nil, err
		}
		return newRecorder(header.Scenario), nil
	})
	if err != nil {
		return nil, err
	}
	result := &ShardResult{}
	return result, json.Unmarshal(trailer, result)
}

func recheckHistory(path string) (*ShardResult, error) {
	var check *checker.Checker
	result, err := replayHistory(path, func(s *scenario.Scenario) history.Recorder {
		check = checker.New(s)
		return check
	})
	if err == nil {
		result.Checked = check.Result()
	}
	return result, err
}

// PrintSession writes the events of one viewer's session, if the history at path has it.
func PrintSession(output io.Writer, path string, viewer uint64) error {
	_, err := replayHistory(path, func(s *scenario.Scenario) history.Recorder {
		return &sessionPrinter{output, viewer, s.Topology.ListNodes()}
	})
	return err
}

type sessionPrinter struct {
	output io.Writer
	viewer uint64
	nodes  []topology.Node
}

func (p *sessionPrinter) Record(event *history.Event) {
	if event.Viewer != p.viewer {
		return
	}
	node := "an unknown node"
	if event.Node != history.UnknownNode {
		node = p.nodes[event.Node].Name
	}
	fmt.Fprintln(p.output, event.Format(node))
}

func (p *sessionPrinter) NewSession() func(*history.Event) { return p.Record }
