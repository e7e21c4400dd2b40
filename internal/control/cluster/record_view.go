package cluster

// RecordView follows one channel's record for a caller that reads it for each frame. It looks the
// record up only after the directory has changed a channel. It is not safe for concurrent use.
type RecordView struct {
	directory *Directory
	id        string
	// record is nil until it is looked up. It is at least as new as the directory's changeCount.
	record      *Channel
	changeCount uint64
	isUnknown   bool
}

// ViewRecord returns a view of the channel called id.
func (d *Directory) ViewRecord(id string) RecordView { return RecordView{directory: d, id: id} }

// GetRecord is Directory.GetChannelRecord without the copy. The caller must not modify the result.
func (v *RecordView) GetRecord() *Channel {
	if count := v.directory.changeCount.Load(); v.record == nil || count != v.changeCount {
		v.record, v.changeCount = v.directory.findRecord(v.id), count
		if v.isUnknown = v.record == nil; v.isUnknown {
			v.record = &Channel{ID: v.id}
		}
	}
	return v.record
}

// FindChannel is Directory.FindChannel.
func (v *RecordView) FindChannel() (*Channel, bool) {
	if record := v.GetRecord(); !v.isUnknown && !record.Deleted {
		return record, true
	}
	return nil, false
}
