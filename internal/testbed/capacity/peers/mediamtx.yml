# MediaMTX with RTMP input and LL-HLS or WebRTC output. This is a Go text/template.
logLevel: error
rtsp: false
srt: false
rtmpAddress: {{.RTMPAddress}}
{{if .ServesWebRTC}}
hls: false
webrtcAddress: {{.PlainAddress}}
webrtcLocalUDPAddress: {{.PlainAddress}}
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
{{else}}
webrtc: false
hlsAddress: {{.PlainAddress}}
hlsAlwaysRemux: true
hlsVariant: lowLatency
hlsSegmentDuration: 1s
hlsPartDuration: 200ms
{{end}}
paths:
  all_others:
