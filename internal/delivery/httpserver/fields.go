package httpserver

import "bytes"

// addField records a request header field if Request has a place for it.
func (r *Request) addField(name, value []byte) {
	switch {
	case equalsFold(name, "accept-encoding"):
		r.AcceptsGzip = r.AcceptsGzip || acceptsGzip(value)
	case equalsFold(name, "x-forwarded-proto"):
		r.IsTLS, r.IsForwarded = r.IsTLS || equalsFold(value, "https"), true
	case equalsFold(name, "x-forwarded-for"), equalsFold(name, "forwarded"), equalsFold(name, "via"):
		r.IsForwarded = true
	case equalsFold(name, "cmcd-request"), equalsFold(name, "cmcd-status"):
		r.CMCD = append(append(r.CMCD, value...), ',')
	case equalsFold(name, "user-agent"):
		r.IsFromBrowser = bytes.HasPrefix(value, []byte("Mozilla/"))
	case equalsFold(name, "cookie"):
		if len(r.Cookie) > 0 {
			r.Cookie = append(r.Cookie, "; "...)
		}
		r.Cookie = append(r.Cookie, value...)
	case equalsFold(name, "range"):
		r.HasRange = true
	case equalsFold(name, "authorization"):
		if scheme, token, _ := bytes.Cut(value, []byte(" ")); equalsFold(scheme, "bearer") {
			r.BearerToken = append(r.BearerToken[:0], bytes.TrimSpace(token)...)
		}
	}
}

// acceptsGzip reports whether an Accept-Encoding value lists gzip with a weight above 0.
func acceptsGzip(value []byte) bool {
	for len(value) > 0 {
		var element []byte
		element, value, _ = bytes.Cut(value, []byte(","))
		coding, weight, hasWeight := bytes.Cut(element, []byte(";"))
		if equalsFold(bytes.TrimSpace(coding), "gzip") {
			return !hasWeight || bytes.ContainsAny(weight, "123456789")
		}
	}
	return false
}

// equalsFold compares text with lowercase, ignoring ASCII case.
func equalsFold(text []byte, lowercase string) bool {
	if len(text) != len(lowercase) {
		return false
	}
	for index, character := range text {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		if character != lowercase[index] {
			return false
		}
	}
	return true
}
