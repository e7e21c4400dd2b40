package directory

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

const (
	// FileName is the saved copy in the node's data directory.
	FileName     = "directory.v1.json.gz"
	saveInterval = time.Second
)

// savedCopy is the file with a regional node's directory, or another node's membership, from which it
// finds its sources after a restart. A regional node writes its directory in pages, and appends changes until they outnumber its elements.
type savedCopy struct {
	env            *service.Environment
	path           string
	loadedRevision int64
	// saveCount numbers the calls of save.
	saveCount atomic.Uint64

	mutex sync.Mutex // keeps an older copy from replacing a newer one, and guards the fields below
	// The last write covered the calls up to savedCount, and returned saveError.
	savedCount uint64
	saveError  error
	// The file is complete up to revision, and takes appendLimit further elements before it is written anew.
	revision    int64
	appendLimit int
}

// ReadFile returns the directory in the file at path. With an error, it returns the state
// before the first damaged update, as an older copy of the file would have it.
func ReadFile(path string) (cluster.Update, error) {
	updates, err := statefile.ReadAll[cluster.Update](path)
	return mergeUpdates(updates), err
}

func mergeUpdates(updates []cluster.Update) cluster.Update {
	if len(updates) == 0 {
		return cluster.Update{}
	}
	state := cluster.NewDirectory(cluster.Membership{})
	for _, update := range updates {
		state.Apply(update)
	}
	merged := state.ChangesSince(0)
	merged.Membership = cmp.Or(merged.Membership, updates[0].Membership)
	return merged
}

func countElements(update cluster.Update) int { return 1 + len(update.Channels) + len(update.Settings) }

// loadSavedCopy applies the intact updates of the node's file to its directory, unless they are from before a restore.
func loadSavedCopy(env *service.Environment) (*savedCopy, error) {
	c := &savedCopy{env: env, path: filepath.Join(env.Config.DataDirectory, FileName)}
	content, err := os.ReadFile(c.path)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			env.Logger.Warn("ignoring the saved directory", "path", c.path, "error", err)
		}
		return c, nil
	}
	updateCount := 0
	for update, err := range statefile.Decode[cluster.Update](content) {
		if err != nil {
			env.Logger.Warn("ignoring the damaged part of the saved directory", "path", c.path, "intact_update_count", updateCount, "error", err)
			c.appendLimit = 0 // Nothing can follow a damaged update.
			break
		} else if savedID := update.GetClusterID(); updateCount == 0 && savedID != env.Directory.Members().ClusterID {
			return c, env.ArchiveStateFile(c.path, savedID)
		}
		// Only the last of the first pages has a Revision.
		if updateCount++; c.revision == 0 {
			c.appendLimit += countElements(update)
		} else {
			c.appendLimit -= countElements(update)
		}
		env.Directory.Apply(update)
		c.revision, c.loadedRevision = update.Revision, max(c.loadedRevision, update.Revision, update.MembershipRevision)
	}
	return c, nil
}

func (c *savedCopy) saveChanges(ctx context.Context) {
	savedRevision := c.loadedRevision
	for ticker, isStopping := time.NewTicker(saveInterval), false; !isStopping; {
		select {
		case <-ctx.Done():
			isStopping = true
		case <-ticker.C:
		}
		revision := c.getRevisionToSave()
		if revision == savedRevision {
			continue
		}
		if err := c.save(); err != nil {
			c.env.Logger.Warn("cannot save the directory", "error", err)
			continue
		}
		savedRevision = revision
	}
}

// getRevisionToSave returns the revision of what save writes, or 0 if the members file has all of it.
func (c *savedCopy) getRevisionToSave() int64 {
	if c.env.Self.Role == cluster.RoleRegional {
		return c.env.Directory.Revision()
	}
	if _, revision := c.env.Directory.GetMembership(); revision > 1 {
		return revision
	}
	return 0
}

// save flushes the copy. Concurrent calls share one write.
func (c *savedCopy) save() error {
	number := c.saveCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if number > c.savedCount {
		c.savedCount = c.saveCount.Load()
		c.saveError = c.write()
	}
	return c.saveError
}

func (c *savedCopy) write() error {
	membership, revision := c.env.Directory.GetMembership()
	if c.env.Self.Role != cluster.RoleRegional {
		return statefile.Write(c.path, cluster.Update{Membership: &membership, MembershipRevision: revision})
	}
	if c.env.Directory.CountChangesSince(c.revision) <= max(c.appendLimit, cluster.PageSize) {
		changes := c.env.Directory.ChangesSince(c.revision)
		if c.appendLimit -= countElements(changes); c.appendLimit >= 0 && statefile.Append(c.path, changes) == nil {
			c.revision = changes.Revision
			return nil
		}
	}
	c.appendLimit = 0
	return c.writePages(&membership)
}

// writePages replaces the file. It unpacks the records of one page at a time.
func (c *savedCopy) writePages(membership *cluster.Membership) error {
	var content []byte
	var page cluster.Page
	elementCount := 0
	for content == nil || page.Next.HasMore() {
		if page = c.env.Directory.ReadPage(page.Next); content == nil {
			// The membership has the cluster ID. That of the members file has revision 0, and so is never applied.
			page.Update.Membership = cmp.Or(page.Update.Membership, membership)
		}
		encoded, err := statefile.Encode(page.Update)
		if err != nil {
			return err
		}
		content, elementCount = append(content, encoded...), elementCount+countElements(page.Update)
	}
	if err := statefile.WriteBytes(c.path, content); err != nil {
		return err
	}
	c.revision, c.appendLimit = page.Update.Revision, elementCount
	return nil
}
