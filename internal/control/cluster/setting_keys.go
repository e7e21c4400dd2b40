package cluster

// WebhookSettingKey is the key of the Setting with the webhook's URL and secret.
const WebhookSettingKey = "webhook"

// RevokedSecretsSettingKey is the key of the Setting with the fingerprints of revoked API tokens and playback keys.
const RevokedSecretsSettingKey = "revoked-secrets"
