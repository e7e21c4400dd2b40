package cluster

import "encoding/json"

// ListRevokedSecrets returns the fingerprints in value, that of RevokedSecretsSettingKey, oldest first.
func ListRevokedSecrets(value json.RawMessage) (fingerprints []string) {
	_ = json.Unmarshal(value, &fingerprints) // The setting may not exist.
	return fingerprints
}
