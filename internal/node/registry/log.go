package registry

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"regexp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	logMagic  = "livedge registry "
	logHeader = logMagic + "1\n"
)

// anyLogHeader matches the header of every version.
var anyLogHeader = regexp.MustCompile("^" + logMagic + "[0-9]+\n")

// raftLog is the Raft state in memory and in one file. The file is logHeader
// and then records: a length-prefixed raftpb.Message and its CRC-32 as a varint.
// The first record is an image: a snapshot, the entries after it and the hard
// state. Later records add entries and replace the hard state.
type raftLog struct {
	*raft.MemoryStorage
	path string
	// owner is the name of the member that writes the file.
	owner string
	file  *os.File
}

// decodedLog is the content of a log file up to its first damaged record.
type decodedLog struct {
	*raftLog
	// mark is the Context of the first record.
	mark string
	// validLength is the length in bytes of the header and the undamaged records.
	validLength int
}

func decodeLog(content []byte) (decodedLog, error) {
	decoded := decodedLog{raftLog: &raftLog{MemoryStorage: raft.NewMemoryStorage()}, validLength: min(len(logHeader), len(content))}
	for reader := wire.NewReader(content[decoded.validLength:]); reader.Len() > 0; decoded.validLength = len(content) - reader.Len() {
		record, isValid := readRecord(&reader)
		if !isValid {
			break
		}
		// MemoryStorage panics on a gap between entries.
		if lastIndex, _ := decoded.LastIndex(); record.Snapshot == nil && len(record.Entries) > 0 && record.Entries[0].GetIndex() > lastIndex+1 {
			break
		}
		if err := decoded.load(record); err != nil {
			return decoded, err
		}
		decoded.mark = cmp.Or(decoded.mark, string(record.GetContext()))
	}
	return decoded, nil
}

// readLog decodes the file at path. A missing file is an empty log.
func readLog(path string) (decodedLog, []byte, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return decodedLog{}, nil, err
	}
	decoded, err := decodeLog(content)
	if err != nil {
		return decodedLog{}, nil, fmt.Errorf("replay %s: %w", path, err)
	}
	return decoded, content, nil
}

// openLog reads the file at path up to its first damaged record. A shortened
// log is no different from an old disk, which recovery handles. Without a
// readable image, the log starts from initial. The header has no checksum, so a valid
// image overrules it: the records of a later version must fail this version's CRC.
func openLog(path, owner string, initial *raftpb.Message) (*raftLog, error) {
	decoded, content, err := readLog(path)
	if err != nil {
		return nil, err
	}
	log := decoded.raftLog
	log.path, log.owner = path, owner
	if lastIndex, _ := log.LastIndex(); lastIndex == 0 {
		if header := anyLogHeader.Find(content); header != nil && string(header) != logHeader {
			return nil, fmt.Errorf("%s has an unsupported format version %q, expected %q", path, header, logHeader)
		}
		return log, log.replace(initial)
	}
	return log, log.rewrite()
}

// load applies record to memory.
func (l *raftLog) load(record *raftpb.Message) error {
	if !raft.IsEmptySnap(record.GetSnapshot()) {
		if err := l.ApplySnapshot(record.GetSnapshot()); err != nil && !errors.Is(err, raft.ErrSnapOutOfDate) {
			return err
		}
	}
	if record.GetTerm() > 0 {
		if err := l.SetHardState(&raftpb.HardState{Term: record.Term, Vote: record.Vote, Commit: record.Commit}); err != nil {
			return err
		}
	}
	return l.Append(record.GetEntries())
}

// save applies record and flushes it.
func (l *raftLog) save(record *raftpb.Message) error {
	if err := l.load(record); err != nil {
		return err
	}
	if !raft.IsEmptySnap(record.GetSnapshot()) {
		return l.rewrite()
	}
	encoded, err := appendRecord(nil, record)
	if err != nil {
		return err
	}
	if _, err := l.file.Write(encoded); err != nil {
		return err
	}
	return l.file.Sync()
}

// replace discards the log and flushes image in its place.
func (l *raftLog) replace(image *raftpb.Message) error {
	l.MemoryStorage = raft.NewMemoryStorage()
	return l.save(image)
}

// compact replaces the entries up to index with a snapshot of state.
func (l *raftLog) compact(index uint64, voters *raftpb.ConfState, state []byte) error {
	if _, err := l.CreateSnapshot(index, voters, state); err != nil {
		return err
	}
	if err := l.Compact(index); err != nil {
		return err
	}
	return l.rewrite()
}

// getImage returns the whole state. LogTerm and Index describe its last entry.
func (l *raftLog) getImage() *raftpb.Message {
	// MemoryStorage fails only for indexes outside the range that it reports.
	hardState, _, _ := l.InitialState()
	hardState = cmp.Or(hardState, &raftpb.HardState{})
	snapshot, _ := l.Snapshot()
	firstIndex, _ := l.FirstIndex()
	lastIndex, _ := l.LastIndex()
	lastTerm, _ := l.Term(lastIndex)
	image := &raftpb.Message{
		Term: hardState.Term, Vote: hardState.Vote, Commit: hardState.Commit,
		Snapshot: snapshot, LogTerm: &lastTerm, Index: &lastIndex,
	}
	if lastIndex >= firstIndex {
		image.Entries, _ = l.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	}
	return image
}

// getImageAfter returns what a log that ends at position lacks: nil if that log is
// more up to date, and an image without a snapshot if it is a prefix of this one.
func (l *raftLog) getImageAfter(position logPosition) *raftpb.Message {
	image := l.getImage()
	if comparePositions(getPosition(image), position) < 0 {
		return nil
	}
	if term, err := l.Term(position.Index); err == nil && term == position.LogTerm && position.Index > initialIndex {
		image.Snapshot, image.Entries = nil, image.Entries[position.Index-image.GetSnapshot().GetMetadata().GetIndex():]
	}
	return image
}

func (l *raftLog) rewrite() error {
	image := l.getImage()
	image.Context = []byte(ownerMarkPrefix + l.owner)
	content, err := appendRecord([]byte(logHeader), image)
	if err != nil {
		return err
	}
	if err := statefile.WriteBytes(l.path, content); err != nil {
		return err
	}
	l.close()
	l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (l *raftLog) close() {
	if l.file != nil {
		l.file.Close()
	}
}

func readRecord(reader *wire.Reader) (record *raftpb.Message, isValid bool) {
	encoded, record := reader.ReadBytes(), &raftpb.Message{}
	return record, reader.ReadUvarint() == uint64(crc32.ChecksumIEEE(encoded)) && len(encoded) > 0 && proto.Unmarshal(encoded, record) == nil
}

func appendRecord(buffer []byte, record *raftpb.Message) ([]byte, error) {
	encoded, err := proto.Marshal(record)
	return binary.AppendUvarint(wire.AppendBytes(buffer, encoded), uint64(crc32.ChecksumIEEE(encoded))), err
}
