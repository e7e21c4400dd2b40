package transport

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

type metrics struct {
	transport         *Transport
	drops             *prometheus.CounterVec
	connections       prometheus.Gauge
	rejectedDatagrams prometheus.Counter
	refusals          prometheus.Counter
	lateReads         prometheus.Counter

	mutex sync.Mutex // guards totals; acquired after a peer's mutex
	// totals are the links' counters up to the last call of collect for each.
	totals link.Counters
}

var (
	sentBytesMetric     = prometheus.NewDesc("livedge_link_sent_bytes_total", "Bytes of IP packets sent to peers, by content.", []string{"class"}, nil)
	receivedBytesMetric = prometheus.NewDesc("livedge_link_received_bytes_total", "Bytes of IP packets received from peers.", nil, nil)
	sentDatagramsMetric = prometheus.NewDesc("livedge_link_sent_datagrams_total", "Datagrams sent to peers.", nil, nil)
	lostDatagramsMetric = prometheus.NewDesc("livedge_link_lost_datagrams_total", "Datagrams with messages or padding that peers did not acknowledge.", nil, nil)
	silencesMetric      = prometheus.NewDesc("livedge_link_silences_total", "Times that a peer stopped answering.", nil, nil)
	congestionsMetric   = prometheus.NewDesc("livedge_link_congestions_total", "Times that a link began to shed live media.", nil, nil)
	peersMetric         = prometheus.NewDesc("livedge_link_peers", "Peers by the state of their link.", []string{"state"}, nil)
)

func newMetrics(t *Transport, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		transport:         t,
		drops:             factory.NewCounterVec(prometheus.CounterOpts{Name: "livedge_link_dropped_messages_total", Help: "Messages that a link gave up on."}, []string{"class", "reason"}),
		connections:       factory.NewGauge(prometheus.GaugeOpts{Name: "livedge_link_connections", Help: "Open connections to and from peers."}),
		rejectedDatagrams: factory.NewCounter(prometheus.CounterOpts{Name: "livedge_link_rejected_datagrams_total", Help: "Datagrams of an unknown connection, or that failed authentication."}),
		lateReads:         factory.NewCounter(prometheus.CounterOpts{Name: "livedge_link_late_reads_total", Help: "Reads of datagrams that had waited in the socket for over 50 ms."}),
		refusals:          factory.NewCounter(prometheus.CounterOpts{Name: "livedge_link_refused_messages_total", Help: "Calls and messages from a node that is not a member or lacks the role."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_link_lag_seconds", Help: "How late this node's goroutines run, as its peers are told."},
		func() float64 { return t.GetLag().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_starvation_level", Help: "Whether the machine withholds CPU time: 0 no, 1 suspected, 2 recovering, 3 starved."},
		func() float64 { return float64(t.GetStarvation()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_late_timer_ratio", Help: "Share of the timers of about 10 s that ran 20 ms late although the node had CPU time to spare."},
		t.load.starvation.GetLateShare)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_clock_offset_seconds", Help: "Cluster time minus this node's wall clock."},
		func() float64 { return t.Now().Sub(t.clock.Wall()).Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_certificate_expiry_timestamp_seconds", Help: "End of the validity of this node's certificate."},
		func() float64 { return float64(t.identity.Certificate().NotAfter.Unix()) })
	if registerer != nil {
		registerer.MustRegister(m)
	}
	return m
}

// collect moves the counters of p's link to the totals. It requires p.mutex.
func (m *metrics) collect(p *peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counters := p.link.Counters()
	for index, count := range counters {
		m.totals[index] += count - p.collected[index]
	}
	p.collected = counters
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	var aliveCount, silentCount, congestedCount float64
	count := func(total *float64, matches bool) {
		if matches {
			*total++
		}
	}
	for _, p := range m.transport.listPeers() {
		p.mutex.Lock()
		m.collect(p)
		status := p.getStatus(m.transport.clock.Monotonic())
		p.mutex.Unlock()
		count(&aliveCount, status.Alive)
		count(&silentCount, status.Silent)
		count(&congestedCount, status.Congested)
	}
	for state, value := range map[string]float64{"alive": aliveCount, "silent": silentCount, "congested": congestedCount} {
		samples <- prometheus.MustNewConstMetric(peersMetric, prometheus.GaugeValue, value, state)
	}
	m.mutex.Lock()
	totals := m.totals
	m.mutex.Unlock()
	add := func(description *prometheus.Desc, counter link.Counter, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(totals[counter]), labels...)
	}
	for class := range link.ClassCount {
		add(sentBytesMetric, link.Counter(class), class.String())
	}
	add(sentBytesMetric, link.ProtocolBytes, "protocol")
	add(sentBytesMetric, link.PaddingBytes, "padding")
	add(receivedBytesMetric, link.ReceivedBytes)
	add(sentDatagramsMetric, link.SentDatagrams)
	add(lostDatagramsMetric, link.LostDatagrams)
	add(silencesMetric, link.Silences)
	add(congestionsMetric, link.Congestions)
}
