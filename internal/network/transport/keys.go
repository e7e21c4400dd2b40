package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"strconv"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

const (
	idBytes, tagBytes = 4, 16
	// clearBytes of a datagram are authenticated but not encrypted: the connection's ID and the datagram's number.
	clearBytes = idBytes + link.NumberBytes
	// A key protects 1<<epochShift datagrams, which is within the limit of RFC 9001, section 6.6, for any size.
	epochShift = 22
)

// keySchedule has the AES-128-GCM keys of one direction of a connection. The
// nonce is the datagram's clear bytes, which never repeat. It is not safe for concurrent use.
type keySchedule struct {
	secret []byte
	// recent holds the keys of an even and an odd epoch.
	recent [2]epochKey
	nonce  [12]byte
}

type epochKey struct {
	epoch uint64
	aead  cipher.AEAD
}

// exportKeys returns the keys for the datagrams that the node called sender sends (RFC 8446, section 7.5).
func exportKeys(state tls.ConnectionState, sender string) (*keySchedule, error) {
	secret, err := state.ExportKeyingMaterial("EXPORTER-"+protocolName, []byte(sender), sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("export the datagram keys: %w", err)
	}
	return &keySchedule{secret: secret}, nil
}

// findKey returns the key for datagram, and sets the nonce.
func (k *keySchedule) findKey(datagram []byte) epochKey {
	copy(k.nonce[:], datagram[:clearBytes])
	epoch := link.ReadNumber(datagram[idBytes:]) >> epochShift
	if cached := k.recent[epoch%2]; cached.aead != nil && cached.epoch == epoch {
		return cached
	}
	// These calls fail only for invalid lengths.
	key, _ := hkdf.Expand(sha256.New, k.secret, strconv.FormatUint(epoch, 10), 16)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return epochKey{epoch, aead}
}

// seal encrypts datagram in place. Its last tagBytes are overwritten.
func (k *keySchedule) seal(datagram []byte) {
	key := k.findKey(datagram)
	k.recent[key.epoch%2] = key
	key.aead.Seal(datagram[:clearBytes], k.nonce[:], datagram[clearBytes:len(datagram)-tagBytes], nil)
}

// open decrypts datagram in place, and returns the part that belongs to the link.
func (k *keySchedule) open(datagram []byte) (plaintext []byte, isAuthentic bool) {
	if len(datagram) < clearBytes+tagBytes {
		return nil, false
	}
	key := k.findKey(datagram)
	opened, err := key.aead.Open(datagram[:clearBytes], k.nonce[:], datagram[clearBytes:], nil)
	if err != nil {
		return nil, false
	}
	k.recent[key.epoch%2] = key
	return opened[idBytes:], true
}
