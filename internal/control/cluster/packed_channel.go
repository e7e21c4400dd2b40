package cluster

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// packedChannel is a Channel in memory without pointers: flags, the revision, the ID, the fields that most records
// have, and any others as JSON. Names are indexes of a nameTable. It is never stored or sent.
type packedChannel []byte

const (
	flagDeleted = 1 << iota
	flagEnded
	flagPrivate
	flagSuspended
	flagHasDeletion
	flagPublicAccessSuspended
)

// nameTable numbers the names of regions and nodes. names only grows, so a copy of it stays valid.
type nameTable struct {
	names   []string
	indexes map[string]uint64
}

func (t *nameTable) appendName(buffer []byte, name string) []byte {
	index, found := t.indexes[name]
	if !found {
		index = uint64(len(t.names))
		t.names, t.indexes[name] = append(t.names, name), index
	}
	return binary.AppendUvarint(buffer, index)
}

func (t *nameTable) appendNames(buffer []byte, names []string) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(names)))
	for _, name := range names {
		buffer = t.appendName(buffer, name)
	}
	return buffer
}

func readNames(reader *wire.Reader, table []string) (names []string) {
	for count := reader.ReadUvarint(); uint64(len(names)) < count; {
		if names == nil {
			names = make([]string, 0, count)
		}
		names = append(names, table[reader.ReadUvarint()])
	}
	return names
}

func appendTime(buffer []byte, value time.Time) []byte {
	if value.IsZero() {
		return append(buffer, 0)
	}
	return binary.AppendVarint(binary.AppendUvarint(buffer, uint64(value.Nanosecond())+1), value.Unix())
}

func readTime(reader *wire.Reader) time.Time {
	if nanoseconds := reader.ReadUvarint(); nanoseconds > 0 {
		return time.Unix(reader.ReadVarint(), int64(nanoseconds-1)).UTC()
	}
	return time.Time{}
}

// takeField returns the value of field, and leaves it zero.
func takeField[Value any](field *Value) (value Value) {
	value, *field = *field, value
	return value
}

// appendChannel appends the packedChannel of channel.
func (t *nameTable) appendChannel(buffer []byte, channel Channel) []byte {
	flags, deletion := byte(0), takeField(&channel.LastDeletion)
	for bit, isSet := range [...]bool{
		takeField(&channel.Deleted), takeField(&channel.Ended), takeField(&channel.Private), takeField(&channel.StreamKeySuspended),
		deletion != nil, takeField(&channel.IsPublicAccessSuspended),
	} {
		if isSet {
			flags |= 1 << bit
		}
	}
	buffer = wire.AppendBytes(binary.AppendVarint(append(buffer, flags), takeField(&channel.Revision)), takeField(&channel.ID))
	hash, _ := hex.DecodeString(channel.StreamKeyHash)
	if hex.EncodeToString(hash) == channel.StreamKeyHash {
		channel.StreamKeyHash = ""
	}
	buffer = t.appendName(t.appendName(wire.AppendBytes(buffer, hash), takeField(&channel.Region)), string(takeField(&channel.Release)))
	for _, value := range [...]uint64{
		uint64(takeField(&channel.Budget)), uint64(takeField(&channel.Priority)), takeField(&channel.AccessVersion), takeField(&channel.MinTokenClusterID),
		uint64(takeField(&channel.Generation)), takeField(&channel.ReplicaVersion), takeField(&channel.PreviousSession), takeField(&channel.PreviousShowStartIndex),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = appendTime(appendTime(t.appendNames(buffer, takeField(&channel.Replicas)), takeField(&channel.CreatedAt)), takeField(&channel.EndedAt))
	if deletion != nil {
		buffer = t.appendNames(appendTime(binary.AppendUvarint(buffer, uint64(deletion.Generation)), deletion.Time), deletion.Replicas)
	}
	if reflect.ValueOf(&channel).Elem().IsZero() {
		return buffer
	}
	remainder, err := json.Marshal(&channel)
	if err != nil {
		panic(fmt.Errorf("a record that arrived as JSON has no JSON encoding: %w", err))
	}
	return append(buffer, remainder...)
}

func (p packedChannel) isDeleted() bool { return p[0]&flagDeleted != 0 }

// readKey returns the revision and the ID, which aliases p.
func (p packedChannel) readKey() (revision int64, id []byte) {
	reader := wire.NewReader(p[1:])
	return reader.ReadVarint(), reader.ReadBytes()
}

// unpack is the inverse of appendChannel. Its times are in UTC.
func (p packedChannel) unpack(names []string) *Channel {
	reader := wire.NewReader(p)
	flags, revision, id, hash := reader.ReadUint8(), reader.ReadVarint(), reader.ReadString(), reader.ReadBytes()
	common := Channel{
		ID: id, Revision: revision, StreamKeyHash: hex.EncodeToString(hash), Region: names[reader.ReadUvarint()], Release: Release(names[reader.ReadUvarint()]),
		Deleted: flags&flagDeleted != 0, Ended: flags&flagEnded != 0, Private: flags&flagPrivate != 0, StreamKeySuspended: flags&flagSuspended != 0,
		Budget: time.Duration(reader.ReadUvarint()), Priority: int(reader.ReadUvarint()), AccessVersion: reader.ReadUvarint(),
		MinTokenClusterID: reader.ReadUvarint(), IsPublicAccessSuspended: flags&flagPublicAccessSuspended != 0,
		ReplicaSet: ReplicaSet{
			Generation: uint32(reader.ReadUvarint()), ReplicaVersion: reader.ReadUvarint(), PreviousSession: reader.ReadUvarint(), PreviousShowStartIndex: reader.ReadUvarint(),
			Replicas: readNames(&reader, names), CreatedAt: readTime(&reader),
		},
		EndedAt: readTime(&reader),
	}
	if flags&flagHasDeletion != 0 {
		common.LastDeletion = &Deletion{Generation: uint32(reader.ReadUvarint()), Time: readTime(&reader), Replicas: readNames(&reader, names)}
	}
	if reader.Len() > 0 {
		mergeRemainder(&common, reader.ReadRemaining())
	}
	return &common
}

// mergeRemainder sets the fields of channel that are not zero in remainder.
func mergeRemainder(channel *Channel, remainder []byte) {
	var other Channel
	if err := json.Unmarshal(remainder, &other); err != nil {
		panic(fmt.Errorf("the packed record of channel %s is damaged: %w", channel.ID, err))
	}
	source, target := reflect.ValueOf(&other).Elem(), reflect.ValueOf(channel).Elem()
	for _, field := range channelFields {
		if value := source.FieldByIndex(field.Index); !field.Anonymous && !value.IsZero() {
			target.FieldByIndex(field.Index).Set(value)
		}
	}
}

var channelFields = reflect.VisibleFields(reflect.TypeFor[Channel]())
