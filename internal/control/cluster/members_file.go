package cluster

// MembersFile is the content of a node's members_file.
type MembersFile struct {
	Membership `yaml:",inline"`
	// LastRestore describes the restore that assigned ClusterID. It is zero in the original cluster.
	LastRestore RestoreRecord `json:"last_restore,omitzero"`
}

// RestoreRecord is what a restore needs to know of the previous one.
type RestoreRecord struct {
	// BackupSHA256 is the hexadecimal digest of the backup file.
	BackupSHA256 string `json:"backup_sha256"`
	// GenerationFloor is the least generation that a channel could start after the restore.
	GenerationFloor uint32 `json:"generation_floor"`
	// Lineage is that of the restored cluster. Release 5237dcef wrote none.
	Lineage Lineage `json:"lineage,omitzero"`
	// AncestorIDs has the IDs of the clusters in Lineage, as far as they are known.
	AncestorIDs []uint64 `json:"ancestor_ids,omitzero"`
}
