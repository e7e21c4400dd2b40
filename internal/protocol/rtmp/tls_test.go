package rtmp

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type singleConnListener struct {
	net.Listener
	conn net.Conn
}

func (l singleConnListener) Accept() (net.Conn, error) { return l.conn, nil }

// splitConn writes the first bytes of each record, and the rest after delay.
type splitConn struct {
	net.Conn
	firstSize int
	delay     time.Duration
}

func (c *splitConn) Write(data []byte) (int, error) {
	_, _ = c.Conn.Write(data[:c.firstSize])
	time.Sleep(c.delay)
	count, err := c.Conn.Write(data[c.firstSize:])
	return c.firstSize + count, err
}

func TestBusyTimeIncludesTheTransferOfATLSRecord(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, SessionTicketsDisabled: true}
	for _, firstSize := range []int{2, recordHeaderSize, 20} {
		synctest.Test(t, func(t *testing.T) {
			serverSide, clientSide := net.Pipe()
			conn, err := NewTLSListener(singleConnListener{conn: serverSide}, config).Accept()
			require.NoError(t, err)
			server, uplink := NewServerConn(conn), &splitConn{Conn: clientSide, firstSize: firstSize}
			go func() {
				encoder := tls.Client(uplink, &tls.Config{InsecureSkipVerify: true})
				assert.NoError(t, encoder.Handshake())
				uplink.delay = time.Second
				for range 2 {
					time.Sleep(5 * time.Second)
					assert.NoError(t, newChunkConn(encoder).writeMessage(message{kind: typeAudio, body: []byte{0xaf, 1, 1}}))
				}
			}()
			for range 2 {
				_, err = server.ReadPacket()
				require.NoError(t, err)
				assert.Equal(t, time.Second, server.TakeBusyTime(), "first size %d", firstSize)
			}
		})
	}
}
