# Varnish as a request-collapsing LL-HLS edge. This is a Go text/template.
vcl 4.1;

backend origin {
    .host = "{{.Upstream}}";
}

sub vcl_recv {
    return (hash);
}

sub vcl_backend_response {
    # A buffered object has a Content-Length and is sent with one writev.
    set beresp.do_stream = false;
    set beresp.grace = 0s;
    set beresp.ttl = 6s;
    if (beresp.status != 200 || bereq.url ~ "\.m3u8$") {
        set beresp.ttl = 100ms;
    }
    return (deliver);
}
