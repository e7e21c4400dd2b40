package starvation

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// Steal time is read every stealInterval, or half as often while its share is below minStealShare.
	stealInterval, minStealShare = 500 * time.Millisecond, 0.1
	// stealColumn is the last column of a line in /proc/stat that repeats no time of another.
	stealColumn = 8
)

// stealMeter measures the share of the machine's time that its hypervisor withholds. It stays 0 without /proc/stat.
type stealMeter struct {
	share                  float64
	stealTicks, totalTicks int64
	dueAt                  time.Duration
}

func (m *stealMeter) update(now time.Duration) {
	if now < m.dueAt {
		return
	}
	if file, err := os.Open("/proc/stat"); err == nil {
		line, _ := bufio.NewReaderSize(file, 256).ReadString('\n')
		_ = file.Close()
		m.addLine(line)
	}
	if m.dueAt = now + stealInterval; m.share < minStealShare {
		m.dueAt += stealInterval
	}
}

// addLine takes the first line of /proc/stat, which has the sums of all processors.
func (m *stealMeter) addLine(line string) {
	fields := strings.Fields(line)
	if len(fields) <= stealColumn {
		return
	}
	var ticks, totalTicks int64
	for _, field := range fields[1 : stealColumn+1] {
		ticks, _ = strconv.ParseInt(field, 10, 64)
		totalTicks += ticks
	}
	if m.totalTicks > 0 && totalTicks > m.totalTicks {
		m.share = float64(ticks-m.stealTicks) / float64(totalTicks-m.totalTicks)
	}
	m.stealTicks, m.totalTicks = ticks, totalTicks
}
