# Every key of a node's configuration, with its default. "livedge init" writes
# one such file for each node. Relative paths are relative to this file.

# Required. Selects the node's role, region, site and addresses in members_file.
name: us-east-regional-0
# Required. The members at first start. After that, the registry's list applies.
members_file: members.json
# Required. Regional and registry nodes keep their logs here.
data_dir: data

# The interface on which the ports of the node's addresses are bound.
listen_host: 0.0.0.0
# Serves /metrics, /healthz, /readyz and /debug without authentication.
admin_address: 127.0.0.1:9090
# A socks5:// URL through which the node connects to other nodes.
dial_proxy: ""
# debug, info, warn or error. Logs are JSON lines on standard error.
log_level: info

# Required. The node's identity for mutual TLS.
ca_file: ca.pem
certificate_file: certificate.pem
key_file: key.pem
# The certificate for hosts, viewers and API clients. The default is the node's own.
public_certificate_file: ""
public_key_file: ""
# One secret per line. Every line is accepted and the first one signs.
# api_token_file is required except on edges, and playback_key_file everywhere.
api_token_file: api-token
playback_key_file: playback-key

# How long a regional node keeps saved parts, such as 90m or 7d.
retention: 1h
# Limits the part log, such as 500GB or 2TiB. 0 means the size of the file system.
max_disk_bytes: 0
# Copies every show to file:///DIRECTORY or s3://BUCKET/PREFIX?endpoint=URL&region=NAME. Set it on
# every node except edges. Regional nodes need AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
archive: ""
# How long a show holds for a host that has disconnected.
reconnect_window: 30s
# The age that live media never exceeds: its URL answers 410 from 250 ms earlier. At least 6s.
max_content_age: 6s
# The cores that a regional node may spend on transcoding. The default is a
# quarter of its cores, and at least 0.5. With 0 it never runs a transcoder.
# transcode_cores: 2
# Serves viewers with Go's net/http, at several times the CPU and memory per
# viewer. Use it to rule out livedge's own HTTP server when a client misbehaves.
standard_http_server: false
