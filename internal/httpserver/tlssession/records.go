package tlssession

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	keySize, nonceSize, tagSize = 16, 12, 16
	// maxRecordsPerKey is below the 2^24.5 records that AES-GCM allows (§5.5).
	maxRecordsPerKey = 1 << 24
	// maxIdleRecords bounds consecutive records without application data, as crypto/tls does.
	maxIdleRecords = 16

	// A KeyUpdate is keyUpdateHeader and one byte, which is 1 to request the peer's (§4.6.3).
	keyUpdateHeader = "\x18\x00\x00\x01"
	keyUpdateSize   = len(keyUpdateHeader) + 1
)

// alert is the level and the description of an alert (§6).
type alert uint16

const (
	alertCloseNotify       alert = 1 << 8
	alertUserCanceled      alert = 1<<8 | 90
	alertUnexpectedMessage alert = 2<<8 | 10
	alertBadRecordMAC      alert = 2<<8 | 20
	alertRecordOverflow    alert = 2<<8 | 22
	alertIllegalParameter  alert = 2<<8 | 47
)

func (a alert) Error() string { return fmt.Sprintf("TLS alert %d", uint8(a)) }

// trafficKey protects one direction of a connection.
type trafficKey struct {
	aead         cipher.AEAD
	iv, nonce    [nonceSize]byte
	recordNumber uint64
	secret       []byte
}

// expandLabel is HKDF-Expand-Label with an empty context (§7.1).
func expandLabel(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
}

// setSecret derives the key and the IV (§7.3).
func (k *trafficKey) setSecret(secret []byte) error {
	if len(secret) != sha256.Size {
		return fmt.Errorf("traffic secret has %d bytes, expected %d", len(secret), sha256.Size)
	}
	key, keyErr := expandLabel(secret, "key", keySize)
	iv, ivErr := expandLabel(secret, "iv", nonceSize)
	block, err := aes.NewCipher(key)
	if err := errors.Join(keyErr, ivErr, err); err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err == nil {
		*k = trafficKey{aead: aead, iv: [nonceSize]byte(iv), secret: secret}
	}
	return err
}

// update changes to the next traffic secret (§7.2).
func (k *trafficKey) update() error {
	secret, err := expandLabel(k.secret, "traffic upd", sha256.Size)
	if err != nil {
		return err
	}
	return k.setSecret(secret)
}

// makeNonce returns the nonce of the next record (§5.3).
func (k *trafficKey) makeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.recordNumber)
	return k.nonce[:]
}

// seal appends the record of inner, which is the content followed by its type (§5.2).
func (k *trafficKey) seal(output, inner []byte) []byte {
	output = slices.Grow(output, headerSize+len(inner)+tagSize)
	output = binary.BigEndian.AppendUint16(append(output, typeApplicationData, 3, 3), uint16(len(inner)+tagSize))
	output = k.aead.Seal(output, k.makeNonce(), inner, output[len(output)-headerSize:])
	k.recordNumber++
	return output
}

// open decrypts record in place, if it is the next one.
func (k *trafficKey) open(record []byte) (inner []byte, isAuthentic bool) {
	inner, err := k.aead.Open(record[headerSize:headerSize], k.makeNonce(), record[headerSize:], record[:headerSize])
	if err != nil {
		return nil, false
	}
	k.recordNumber++
	return inner, true
}

// recordLayer protects the records of TLS_AES_128_GCM_SHA256 after the handshake (§5).
type recordLayer struct {
	receiving, sending trafficKey
	// keyUpdateOffset is how much of a fragmented KeyUpdate has arrived.
	keyUpdateOffset uint8
	idleRecords     uint8
	owesKeyUpdate   bool
	// lastAlert, unless 0, is sent by the next seal and ends the output.
	lastAlert   alert
	isOutputEnd bool
}

// start takes over from a handshake that has written sent, and overwrites sent.
func (r *recordLayer) start(secrets trafficSecrets, sent []byte) error {
	if err := errors.Join(r.receiving.setSecret(secrets.client), r.sending.setSecret(secrets.server)); err != nil {
		return err
	}
	// Session tickets have used record numbers of the sending key. They are the
	// records that it opens, so no nonce is used twice, however many there are.
	for len(sent) > 0 {
		size := headerSize + int(binary.BigEndian.Uint16(sent[3:]))
		r.sending.open(sent[:size])
		sent = sent[size:]
	}
	return nil
}

func (r *recordLayer) queueAlert(last alert) {
	if r.lastAlert == 0 {
		r.lastAlert = last
	}
}

func (r *recordLayer) fail(fatal alert) error {
	r.queueAlert(fatal)
	return fatal
}

// open returns the application data of record, in record's memory.
func (r *recordLayer) open(record []byte) ([]byte, error) {
	if record[0] != typeApplicationData {
		return nil, r.fail(alertUnexpectedMessage)
	}
	inner, isAuthentic := r.receiving.open(record)
	if !isAuthentic {
		return nil, r.fail(alertBadRecordMAC)
	}
	if len(inner) > maxPlaintextSize+1 {
		return nil, r.fail(alertRecordOverflow)
	}
	// Zeros after the content type are padding (§5.4).
	contentType := byte(0)
	for contentType == 0 && len(inner) > 0 {
		contentType, inner = inner[len(inner)-1], inner[:len(inner)-1]
	}
	if r.idleRecords++; r.idleRecords > maxIdleRecords || r.keyUpdateOffset > 0 && contentType != typeHandshake {
		return nil, r.fail(alertUnexpectedMessage)
	}
	switch {
	case contentType == typeApplicationData:
		if len(inner) > 0 {
			r.idleRecords = 0
		}
		return inner, nil
	case contentType == typeHandshake && len(inner) > 0:
		return nil, r.receiveKeyUpdate(inner)
	case contentType == typeAlert && len(inner) == 2:
		return nil, r.receiveAlert(inner[1])
	}
	return nil, r.fail(alertUnexpectedMessage)
}

// receiveAlert ignores the level, as §6 requires.
func (r *recordLayer) receiveAlert(description uint8) error {
	switch 1<<8 | alert(description) {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled:
		return nil
	}
	r.isOutputEnd = true
	return fmt.Errorf("the peer sent %w", alert(description))
}

// receiveKeyUpdate handles a fragment of the only handshake message that a client
// without a certificate may still send. The message must end with its record (§5.1).
func (r *recordLayer) receiveKeyUpdate(fragment []byte) error {
	if int(r.keyUpdateOffset)+len(fragment) > keyUpdateSize {
		return r.fail(alertUnexpectedMessage)
	}
	for _, value := range fragment {
		switch {
		case int(r.keyUpdateOffset) < len(keyUpdateHeader):
			if value != keyUpdateHeader[r.keyUpdateOffset] {
				return r.fail(alertUnexpectedMessage)
			}
			r.keyUpdateOffset++
		case value > 1:
			return r.fail(alertIllegalParameter)
		default:
			r.keyUpdateOffset, r.owesKeyUpdate = 0, r.owesKeyUpdate || value == 1
			return r.receiving.update()
		}
	}
	return nil
}

// seal appends the records that are due and those of plaintext to output.
func (r *recordLayer) seal(output, plaintext []byte) ([]byte, error) {
	if r.lastAlert != 0 && !r.isOutputEnd {
		output, r.isOutputEnd = r.sending.seal(output, []byte{byte(r.lastAlert >> 8), byte(r.lastAlert), typeAlert}), true
	}
	if r.isOutputEnd {
		return output, nil
	}
	if r.owesKeyUpdate || r.sending.recordNumber >= maxRecordsPerKey {
		output, r.owesKeyUpdate = r.sending.seal(output, append([]byte(keyUpdateHeader), 0, typeHandshake)), false
		if err := r.sending.update(); err != nil {
			return nil, err
		}
	}
	// The content type takes the place of the byte after each record's content, which saves a copy.
	for len(plaintext) > 0 {
		size := min(len(plaintext), maxPlaintextSize)
		if size == len(plaintext) {
			return r.sending.seal(output, append(plaintext, typeApplicationData)), nil
		}
		replaced := plaintext[size]
		plaintext[size] = typeApplicationData
		output = r.sending.seal(output, plaintext[:size+1])
		plaintext[size], plaintext = replaced, plaintext[size:]
	}
	return output, nil
}
