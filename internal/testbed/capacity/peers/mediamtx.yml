# MediaMTX with RTMP input and LL-HLS output. This is a Go text/template.
logLevel: error
rtsp: false
srt: false
webrtc: false
rtmpAddress: {{.RTMPAddress}}
hlsAddress: {{.PlainAddress}}
hlsAlwaysRemux: true
hlsVariant: lowLatency
hlsSegmentDuration: 1s
hlsPartDuration: 200ms
paths:
  all_others:
