package aesgcm

import (
	"bytes"
	"crypto/cipher"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newBoth(t testing.TB, key [KeySize]byte) (vector, standard cipher.AEAD) {
	if vector = newVectorAEAD(&key); vector == nil {
		t.Skip("the processor has no 512-bit AES instructions")
	}
	standard, err := newStandardAEAD(key)
	require.NoError(t, err)
	return vector, standard
}

// This is test case 2 of McGrew and Viega's specification of GCM.
func TestKnownAnswer(t *testing.T) {
	aead, err := New([KeySize]byte{})
	require.NoError(t, err)
	sealed := aead.Seal(nil, make([]byte, NonceSize), make([]byte, 16), nil)
	assert.Equal(t, "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf", hex.EncodeToString(sealed))
}

func compareWithStandard(t *testing.T, key [KeySize]byte, nonce, plaintext, additionalData []byte) {
	vector, standard := newBoth(t, key)
	expected := standard.Seal([]byte("prefix"), nonce, plaintext, additionalData)
	margin := bytes.Repeat([]byte{0xa5}, 80)
	buffer := slices.Concat([]byte("prefix"), plaintext, make([]byte, TagSize), margin)
	require.Equal(t, expected, vector.Seal([]byte("prefix"), nonce, plaintext, additionalData))
	sealed := vector.Seal(buffer[:6], nonce, buffer[6:6+len(plaintext)], additionalData)
	require.Equal(t, expected, sealed, "in place")
	opened, err := vector.Open(sealed[:6], nonce, sealed[6:], additionalData)
	require.NoError(t, err)
	require.True(t, bytes.Equal(plaintext, opened[6:]))
	require.Equal(t, slices.Concat(expected[len(opened):], margin), buffer[len(opened):], "the bytes after the output must not change")
}

func TestEverySizeMatchesTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	sizes := []int{4095, 4096, 4097, 16384, 16385, 70_000, 1<<20 + 33}
	for size := range 1100 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		input := make([]byte, KeySize+NonceSize+size+size*7%601)
		_, _ = random.Read(input)
		text := input[KeySize+NonceSize:]
		compareWithStandard(t, [KeySize]byte(input), input[KeySize:][:NonceSize], text[:size], text[size:])
	}
}

func TestAnyChangedBitIsRejected(t *testing.T) {
	vector, _ := newBoth(t, [KeySize]byte{1})
	const headerSize = NonceSize + 5
	header := make([]byte, headerSize)
	message := vector.Seal(header, header[:NonceSize], make([]byte, 300), header[NonceSize:])
	for bit := range 8 * len(message) {
		message[bit/8] ^= 1 << (bit % 8)
		_, err := vector.Open(nil, message[:NonceSize], message[headerSize:], message[NonceSize:headerSize])
		require.Error(t, err, "bit %d", bit)
		message[bit/8] ^= 1 << (bit % 8)
	}
	for size := headerSize; size < len(message); size++ {
		_, err := vector.Open(nil, message[:NonceSize], message[headerSize:size], message[NonceSize:headerSize])
		require.Error(t, err, "first %d bytes", size)
	}
}

func FuzzMatchesTheStandardLibrary(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, KeySize+NonceSize), bytes.Repeat([]byte{0xff}, 600), []byte("header"))
	f.Fuzz(func(t *testing.T, keyAndNonce, plaintext, additionalData []byte) {
		var padded [KeySize + NonceSize]byte
		copy(padded[:], keyAndNonce)
		compareWithStandard(t, [KeySize]byte(padded[:]), padded[KeySize:], plaintext, additionalData)
	})
}

func BenchmarkSealRecord(b *testing.B) {
	vector, standard := newBoth(b, [KeySize]byte{})
	plaintext, output := make([]byte, 16385), make([]byte, 17000)
	for name, aead := range map[string]cipher.AEAD{"vector": vector, "standard": standard} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(plaintext)))
			for b.Loop() {
				aead.Seal(output[:5], plaintext[:NonceSize], plaintext, output[:5])
			}
		})
	}
}
