package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// waitForShows returns the shows of channel once isExpected accepts them.
func waitForShows(t *testing.T, running *launcher.Cluster, channel string, isExpected func([]client.Show) bool) (shows []client.Show) {
	t.Helper()
	waitUntil(t, 90*time.Second, func() (err error) {
		if shows, err = (client.API{URL: running.APIURL, Token: running.APIToken}).ListShows(t.Context(), channel); err == nil && !isExpected(shows) {
			content, _ := json.Marshal(shows)
			err = fmt.Errorf("the shows are %s", content)
		}
		return err
	})
	return shows
}

func hasOneShow(shows []client.Show) bool { return len(shows) == 1 }

func hasOneEndedShow(shows []client.Show) bool { return len(shows) == 1 && !shows[0].End.IsZero() }

func listURIs(playlist []byte) (uris []string) {
	for line := range strings.Lines(string(playlist)) {
		if !strings.HasPrefix(line, "#") {
			uris = append(uris, strings.TrimSpace(line))
		}
	}
	return uris
}

// listStamps returns the index of each synthetic frame in the segments of a media playlist, by track and in order.
func listStamps(t *testing.T, readFile func(name string) []byte, playlistName string) map[media.Track][]uint64 {
	t.Helper()
	indexes := map[media.Track][]uint64{}
	for _, name := range listURIs(readFile(playlistName)) {
		demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(readFile(name)), astits.DemuxerOptPacketSize(188))
		for data, err := demuxer.NextData(); !errors.Is(err, astits.ErrNoMorePackets); data, err = demuxer.NextData() {
			require.NoError(t, err)
			var units h264.AnnexB
			var packets mpeg4audio.ADTSPackets
			if data.PES != nil && data.PES.Header.StreamID == 0xe0 {
				require.NoError(t, units.Unmarshal(data.PES.Data))
			} else if data.PES != nil && data.PES.Header.StreamID == 0xc0 {
				require.NoError(t, packets.Unmarshal(data.PES.Data))
			}
			if stamp, found := synthetic.ReadVideoStamp(bitstream.JoinNALUnits(units)); found {
				indexes[stamp.Track] = append(indexes[stamp.Track], stamp.Index)
			}
			for _, packet := range packets {
				if stamp, found := synthetic.ReadAudioStamp(packet.AU); found {
					indexes[stamp.Track] = append(indexes[stamp.Track], stamp.Index)
				}
			}
		}
	}
	return indexes
}

// savedFrames has the numbers that a host's acknowledgements call saved.
type savedFrames struct {
	mutex   sync.Mutex
	numbers map[media.Track]map[uint64]bool
}

func (s *savedFrames) addAcknowledgement(acknowledgement client.Acknowledgement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.numbers == nil {
		s.numbers = map[media.Track]map[uint64]bool{}
	}
	if s.numbers[acknowledgement.Track] == nil {
		s.numbers[acknowledgement.Track] = map[uint64]bool{}
	}
	for offset := 0; acknowledgement.Saved && offset < acknowledgement.FrameCount; offset++ {
		s.numbers[acknowledgement.Track][acknowledgement.FirstFrame+uint64(offset)] = true
	}
}

// requireOnce checks that the playlist of rendition has each saved frame of it and of the audio once, in order.
func (s *savedFrames) requireOnce(t *testing.T, readFile func(name string) []byte, rendition media.Track) {
	t.Helper()
	stamps := listStamps(t, readFile, rendition.String()+".m3u8")
	require.Len(t, stamps, 2)
	for _, track := range []media.Track{rendition, media.TrackAudio} {
		require.IsIncreasing(t, stamps[track], "track %s", track)
		require.NotEmpty(t, s.numbers[track])
		missing := map[uint64]bool{}
		for number := range s.numbers[track] {
			missing[number] = true
		}
		for _, index := range stamps[track] {
			delete(missing, index)
		}
		require.Empty(t, missing, "saved frames of track %s", track)
	}
}

// receiveArchiveWebhooks returns the body of each show.archived.
func receiveArchiveWebhooks(api *apiClient) <-chan map[string]any {
	notifications := make(chan map[string]any, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notification map[string]any
		if json.NewDecoder(r.Body).Decode(&notification) == nil && notification["type"] == "show.archived" {
			notifications <- notification
		}
	}))
	api.t.Cleanup(receiver.Close)
	api.call(200, "PUT /v1/webhook", `{"url":"`+receiver.URL+`"}`)
	return notifications
}

// The credentials of minioServer. Nodes inherit them from the test's environment.
const minioUser, minioPassword, minioBucket = "testuser", "testsecret", "shows"

var exportMinioCredentials = sync.OnceValue(func() error {
	return errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", minioUser), os.Setenv("AWS_SECRET_ACCESS_KEY", minioPassword), os.Unsetenv("AWS_SESSION_TOKEN"))
})

// minioServer is MinIO on loopback, with one bucket.
type minioServer struct {
	process *os.Process
	client  *minio.Client
	// archiveURL has the prefix "archive".
	archiveURL string
}

func startMinio(t testing.TB, binary string) *minioServer {
	require.NoError(t, exportMinioCredentials())
	address := servicetest.ReserveAddress(t)
	command := exec.Command(binary, "server", "--quiet", "--address", address, "--config-dir", t.TempDir(), t.TempDir())
	command.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + minioUser, "MINIO_ROOT_PASSWORD=" + minioPassword, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_CI_CD=on"}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	minioClient, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(minioUser, minioPassword, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return minioClient.MakeBucket(t.Context(), minioBucket, minio.MakeBucketOptions{}) == nil }, time.Minute, 100*time.Millisecond)
	return &minioServer{command.Process, minioClient, "s3://" + minioBucket + "/archive?endpoint=http://" + address}
}

func (m *minioServer) readFile(t *testing.T, name string) []byte {
	t.Helper()
	object, err := m.client.GetObject(t.Context(), minioBucket, "archive/"+name, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer object.Close()
	content, err := io.ReadAll(object)
	require.NoError(t, err, name)
	return content
}
