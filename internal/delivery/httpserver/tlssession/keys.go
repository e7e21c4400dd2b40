package tlssession

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
)

// Section numbers in this package refer to RFC 8446.
const (
	headerSize = 5
	tagSize    = 16
	nonceSize  = 12
	// maxPlaintextSize and maxCiphertextSize are the limits of a record (§5.2).
	maxPlaintextSize  = 1 << 14
	maxCiphertextSize = maxPlaintextSize + 256

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23
)

// trafficKey protects the records of one direction with the standard library's AES-GCM.
type trafficKey struct {
	aead cipher.AEAD
	// sequence is the number of the next record.
	sequence  uint64
	iv, nonce [nonceSize]byte
	secret    []byte
}

// newTrafficKey derives the key of an AES-GCM suite (§7.3), which the size of secret identifies.
func newTrafficKey(secret []byte) (trafficKey, error) {
	keySize := map[int]int{sha256.Size: 16, sha512.Size384: 32}[len(secret)]
	if keySize == 0 {
		return trafficKey{}, fmt.Errorf("traffic secret size %d must be 32 or 48", len(secret))
	}
	key, keyErr := expandLabel(secret, "key", keySize)
	iv, ivErr := expandLabel(secret, "iv", nonceSize)
	if err := errors.Join(keyErr, ivErr); err != nil {
		return trafficKey{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return trafficKey{}, err
	}
	aead, err := cipher.NewGCM(block)
	return trafficKey{aead: aead, iv: [nonceSize]byte(iv), secret: secret}, err
}

// expandLabel is HKDF-Expand-Label with an empty context (§7.1).
func expandLabel(secret []byte, label string, size int) ([]byte, error) {
	const prefix = "tls13 "
	info := string([]byte{0, byte(size), byte(len(prefix) + len(label))}) + prefix + label + "\x00"
	if len(secret) == sha512.Size384 {
		return hkdf.Expand(sha512.New384, secret, info, size)
	}
	return hkdf.Expand(sha256.New, secret, info, size)
}

// update replaces k with the next generation (§7.2).
func (k *trafficKey) update() error {
	secret, err := expandLabel(k.secret, "traffic upd", len(k.secret))
	if err == nil {
		*k, err = newTrafficKey(secret)
	}
	return err
}

// computeNonce returns the nonce of the next record (§5.3).
func (k *trafficKey) computeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	return k.nonce[:]
}

// appendHeader starts a record whose content has contentSize bytes.
func appendHeader(output []byte, contentSize int) []byte {
	size := contentSize + 1 + tagSize
	return append(output, typeApplicationData, 3, 3, byte(size>>8), byte(size))
}

// sealRecord completes the record whose header is at output[start:], and whose content is the rest of output.
func (k *trafficKey) sealRecord(output []byte, start int, contentType byte) []byte {
	output = append(output, contentType)
	output = k.aead.Seal(output[:start+headerSize], k.computeNonce(), output[start+headerSize:], output[start:start+headerSize])
	k.sequence++
	return output
}

func (k *trafficKey) appendRecord(output []byte, contentType byte, content ...byte) []byte {
	return k.sealRecord(append(appendHeader(output, len(content)), content...), len(output), contentType)
}

// openRecord appends the inner plaintext of record to output. If it fails, it clears that space and keeps the sequence number.
func (k *trafficKey) openRecord(output, record []byte) ([]byte, error) {
	plaintext, err := k.aead.Open(output, k.computeNonce(), record[headerSize:], record[:headerSize])
	if err == nil {
		k.sequence++
	}
	return plaintext, err
}

// readRecordSize returns the size of the record that starts with header, the header included.
func readRecordSize(header []byte) int { return headerSize + int(binary.BigEndian.Uint16(header[3:])) }
