package shows

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

const (
	fileSuffix = ".v1.json.gz"
	// A checkpoint follows the last one by a third of the retention, at most checkpointInterval. The log restores
	// the rest. That of a very long show is rarer, so that checkpoints stay under checkpointBytesPerSecond.
	checkpointInterval       = time.Minute
	checkpointBytesPerSecond = 4000
	exchangeTimeout          = 5 * time.Second
)

// catalogFile is the content of a file in the directory "shows".
type catalogFile struct {
	channelKey
	Catalog json.RawMessage `json:"catalog"`
	Record  *knownRecord    `json:"record,omitempty"`
}

// savedState describes the catalog on this node's disk.
type savedState struct {
	position catalog.Position
	record   *knownRecord
	// unarchivedTime is the earliest capture time that the archive lacks, or zero.
	unarchivedTime      time.Time
	openShowCount, size int
	savedAt             time.Time
}

func describeSaved(saved *catalog.Catalog, size int) savedState {
	state := savedState{position: saved.Position, size: size, savedAt: time.Now()}
	state.unarchivedTime, _ = saved.FindEarliestSegment(func(segment *catalog.Segment) bool { return !segment.IsArchived() || segment.MissingCount > 0 })
	for _, show := range saved.Shows {
		if show.Timeline != nil {
			state.openShowCount++
		}
	}
	return state
}

func decodeCatalog(content []byte) (*catalog.Catalog, error) {
	var decoded catalog.Catalog
	if err := json.Unmarshal(content, &decoded); err != nil {
		return nil, fmt.Errorf("decode a show catalog: %w", err)
	}
	return &decoded, decoded.Validate()
}

func (c *channel) getPath() string {
	return filepath.Join(c.service.getDirectory(), fmt.Sprintf("%s.%d%s", c.key.ID, c.key.FirstGeneration, fileSuffix))
}

func (s *Service) loadCatalogs() error {
	entries, err := os.ReadDir(s.getDirectory())
	for _, entry := range entries {
		path := filepath.Join(s.getDirectory(), entry.Name())
		if !strings.HasSuffix(path, fileSuffix) {
			continue
		}
		file, err := statefile.Read[catalogFile](path)
		var loaded *catalog.Catalog
		if err == nil {
			loaded, err = decodeCatalog(file.Catalog)
		}
		if err != nil {
			s.env.Logger.Warn("ignoring a damaged show catalog, which the other replicas replace", "path", path, "error", err)
			continue
		}
		c := s.requireChannel(file.channelKey)
		c.catalog, c.hasCopy, c.saved = loaded, true, describeSaved(loaded, len(file.Catalog))
		c.mergeKnownRecord(file.Record)
		c.mayHaveMissedDeletion.Store(file.Record != nil && file.Record.DeletedAt.IsZero())
		s.inferArchiveUse(loaded)
	}
	return err
}

// save writes the catalog to the disk, and returns its encoding.
func (c *channel) save(ctx context.Context) (content []byte, _ error) {
	err := c.saves.run(ctx, func() (err error) {
		var state savedState
		c.update(func() {
			content, err = json.Marshal(c.catalog)
			state = describeSaved(c.catalog, len(content))
			state.record = c.knownRecord.Load()
		})
		if err == nil {
			err = c.service.fileWrites.run(ctx, func() error { return statefile.Write(c.getPath(), catalogFile{c.key, content, state.record}) })
		}
		if err == nil {
			c.update(func() { c.saved, c.hasCopy, c.needsSave = state, true, false })
		}
		return err
	})
	return content, err
}

// exchangeMessage is the request and the response of methodExchange. The response has a Catalog that is later than the request's Position.
type exchangeMessage struct {
	channelKey
	Position catalog.Position `json:"position"`
	HasCopy  bool             `json:"has_copy,omitempty"`
	Catalog  json.RawMessage  `json:"catalog,omitempty"`
	// Audience is that of the show called ShowID.
	ShowID   string           `json:"show_id,omitempty"`
	Audience catalog.Audience `json:"audience,omitzero"`
	// IsSynced is Service.isSynced.
	IsSynced bool `json:"synced,omitempty"`
	// NeedsCopy asks for any Catalog, because the sender's may lack earlier shows.
	NeedsCopy bool `json:"needs_copy,omitempty"`
	// IsHandover is true if the sender of Catalog leaves the replicas.
	IsHandover bool `json:"handover,omitempty"`
	// IsStalled is true if the sender has no archive, or makes no progress with the channel's uploads.
	IsStalled bool             `json:"stalled,omitempty"`
	Settings  *storageSettings `json:"settings,omitempty"`
	Record    *knownRecord     `json:"record,omitempty"`
}

func (c *channel) describeCopy() exchangeMessage {
	message := exchangeMessage{channelKey: c.key, Position: c.catalog.Position, HasCopy: c.hasCopy, IsSynced: c.service.isSynced.Load(), NeedsCopy: c.catalog.IsPartial}
	message.IsStalled, message.Settings, message.Record = c.isStalled(), c.service.describeSettings(), c.knownRecord.Load()
	for _, show := range slices.Backward(c.catalog.Shows) {
		if show.Audience.SumViewerSeconds() > 0 || show.Timeline == nil {
			message.ShowID, message.Audience = show.ID, show.Audience.Clone()
			break
		}
	}
	return message
}

// errNotSaved is the error of applyMessage for a catalog that is only in memory.
var errNotSaved = errors.New("save the show catalog")

// applyMessage takes what another replica has sent.
func (c *channel) applyMessage(ctx context.Context, message exchangeMessage) error {
	var received *catalog.Catalog
	if message.Catalog != nil {
		var err error
		if received, err = decodeCatalog(message.Catalog); err != nil {
			return err
		}
		c.service.inferArchiveUse(received)
	}
	c.mergeKnownRecord(message.Record)
	c.update(func() {
		if received != nil {
			if !c.isWorking() {
				c.hasChanged, c.isUrgent, c.isPeerBehind = false, false, false
			}
			if c.confirmedRecipients = nil; message.IsHandover {
				c.mergeHandover(received)
			} else {
				c.catalog = catalog.Merge(c.catalog, received)
			}
		}
		if message.ShowID != "" && c.peerAudience.ShowID <= message.ShowID {
			if c.peerAudience.ShowID != message.ShowID {
				c.peerAudience = showAudience{ShowID: message.ShowID}
			}
			c.peerAudience.Audience.Merge(message.Audience)
		}
		c.applyPeerAudience()
	})
	if received == nil {
		return nil
	}
	if _, err := c.save(ctx); err != nil {
		c.update(func() { c.needsSave = true })
		return errors.Join(errNotSaved, err)
	}
	return nil
}

// showAudience is figures that can arrive before the catalog has their show.
type showAudience struct {
	ShowID   string
	Audience catalog.Audience
}

func (c *channel) applyPeerAudience() {
	if show := c.catalog.FindShow(c.peerAudience.ShowID); show != nil {
		show.Audience.Merge(c.peerAudience.Audience)
		c.peerAudience = showAudience{}
	}
}

func (s *Service) handleExchange(ctx context.Context, request exchangeMessage) (response exchangeMessage, err error) {
	if err := cluster.ValidateName("channel", request.ID); err != nil {
		return response, err
	}
	c := s.requireChannel(request.channelKey)
	if err := c.applyMessage(ctx, request); err != nil {
		return response, err
	}
	c.update(func() {
		response = c.describeCopy()
		if c.hasCopy && request.Catalog == nil && (request.NeedsCopy && !c.catalog.IsPartial || !request.HasCopy || c.saved.position.Compare(request.Position) > 0) {
			response.Catalog, err = json.Marshal(c.catalog)
		}
	})
	return response, err
}

// listPeers returns the other nodes that may have a copy: the holders of every generation.
func (c *channel) listPeers(record *cluster.Channel) []string {
	names := record.ListHolders()
	for _, set := range record.EarlierSets {
		names = append(names, set.ListHolders()...)
	}
	slices.Sort(names)
	env := c.service.env
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == env.Self.Name || env.Directory.Members().IsRemoved(name) })
}

// callPeers sends request to peers, and applies and returns their responses. A node of an earlier release has no copy.
func (c *channel) callPeers(ctx context.Context, peers []string, request exchangeMessage) map[string]exchangeMessage {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout+time.Duration(len(request.Catalog))*10*time.Microsecond)
	defer cancel()
	responses := map[string]exchangeMessage{}
	var responsesMutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range peers {
		if c.service.env.Transport.Peer(name).Silent {
			continue
		}
		calls.Go(func() {
			response, err := callJSON[exchangeMessage](ctx, c.service.env, name, methodExchange, request)
			if err == nil {
				c.service.setPeerSettings(name, response.Settings)
				err = c.applyMessage(ctx, response)
			}
			if transport.IgnoreUnknownMethod(err) == nil || errors.Is(err, errNotSaved) {
				responsesMutex.Lock()
				defer responsesMutex.Unlock()
				responses[name] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// exchangeCopies gives this node and a majority of the replicas the latest of their copies. With needsAll, every replica that is not silent must answer.
func (c *channel) exchangeCopies(ctx context.Context, needsAll bool) (err error) {
	s, record := c.service, c.getRecord()
	var request exchangeMessage
	c.update(func() { request = c.describeCopy() })
	peers := c.listPeers(record)
	responses := c.callPeers(ctx, peers, request)
	if len(peers) > 0 && !slices.ContainsFunc(record.Replicas, func(name string) bool { _, hasAnswered := responses[name]; return hasAnswered }) {
		return errors.New("no other replica of the channel answers")
	}
	for _, name := range record.Replicas {
		if _, hasAnswered := responses[name]; needsAll && !hasAnswered && slices.Contains(peers, name) && !s.env.Transport.Peer(name).Silent {
			return fmt.Errorf("replica %s has not compared its show catalog", name)
		}
	}
	oldest := append(slices.Clip(record.EarlierSets), record.ReplicaSet)[0]
	var outdatedPeers []string
	isLogWhole := oldest.Generation == c.key.FirstGeneration && s.now().Sub(oldest.CreatedAt) < s.env.Config.Retention
	isMajoritySynced := s.isSynced.Load() && slices.ContainsFunc(record.Replicas, func(name string) bool { return responses[name].IsSynced })
	ordered := orderReplicas(s.env, record.Replicas)
	c.update(func() {
		c.observeProgress(ordered, responses)
		if c.exchangedAt, c.needsExchange = time.Now(), false; c.catalog.IsPartial && (isLogWhole || isMajoritySynced || len(responses) == len(peers)) {
			c.catalog.IsPartial, c.hasChanged = false, c.hasChanged || c.hasCopy && c.cataloger == s.env.Self.Name
		}
		for _, name := range record.Replicas {
			response, hasAnswered := responses[name]
			if name != s.env.Self.Name && c.hasCopy && (!response.HasCopy || response.Position.Compare(c.saved.position) < 0) {
				c.isPeerBehind = c.isPeerBehind || c.isWorking()
				if delete(c.confirmations, name); hasAnswered {
					outdatedPeers = append(outdatedPeers, name)
				}
			}
		}
		if len(outdatedPeers) > 0 {
			request = c.describeCopy()
			request.Catalog, err = json.Marshal(c.catalog)
		}
	})
	c.callPeers(ctx, outdatedPeers, request)
	return err
}

// checkpoint saves the catalog and copies it to the other replicas, if that is due. Otherwise it sends them new figures.
func (c *channel) checkpoint(ctx context.Context) error {
	var isDue, hasNewAudience bool
	var request exchangeMessage
	c.update(func() {
		interval := max(min(checkpointInterval, c.service.env.Config.Retention/3), time.Duration(c.saved.size/checkpointBytesPerSecond)*time.Second)
		age := time.Since(c.saved.savedAt)
		isDue = c.isUrgent || c.hasChanged && age > interval || c.isPeerBehind && age > interval/4
		if hasNewAudience, c.hasNewAudience = c.hasNewAudience, false; hasNewAudience {
			request = c.describeCopy()
		}
	})
	if isDue {
		return c.saveAndCopy(ctx)
	} else if hasNewAudience {
		c.callPeers(ctx, c.listOtherReplicas(), request)
	}
	return nil
}

func (c *channel) listOtherReplicas() []string {
	return slices.DeleteFunc(slices.Clone(c.getRecord().Replicas), func(name string) bool { return name == c.service.env.Self.Name })
}

func (c *channel) saveIfChanged(ctx context.Context) error {
	var hasChanged bool
	if c.update(func() { hasChanged = c.hasChanged && c.isWorking() }); !hasChanged {
		return nil
	}
	return c.saveAndCopy(ctx)
}

func (c *channel) saveAndCopy(ctx context.Context) (err error) {
	var request exchangeMessage
	var hasChanged bool
	c.update(func() {
		if hasChanged = c.hasChanged; hasChanged {
			c.catalog.CheckpointCount++
		}
		c.hasChanged, c.isUrgent = false, false
	})
	peers := c.listOtherReplicas()
	lacksCopy := func(name string) bool { return !c.isConfirmedBy(name) && !c.service.env.Transport.Peer(name).Silent }
	if !hasChanged && !slices.ContainsFunc(peers, lacksCopy) {
		return nil
	}
	content, err := c.save(ctx)
	c.update(func() {
		c.hasChanged, request = c.hasChanged || err != nil, c.describeCopy()
		request.Catalog = content
	})
	if content == nil {
		return err
	}
	// A full disk does not keep the copy from the others.
	responses := c.callPeers(ctx, peers, request)
	c.update(func() { c.isPeerBehind, c.confirmations = len(responses) < len(peers), responses })
	return err
}

// isConfirmedBy reports whether the replica called name has taken the last checkpoint.
func (c *channel) isConfirmedBy(name string) (isConfirmed bool) {
	c.update(func() { _, isConfirmed = c.confirmations[name] })
	return isConfirmed
}
