package cluster

// WebhookSettingKey is the key of the Setting with the webhook's URL and secret.
const WebhookSettingKey = "webhook"
