package plan

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

var (
	names       = rapid.StringMatching(`[A-Za-z0-9][A-Za-z0-9_-]{0,62}`)
	assignments = rapid.Custom(func(t *rapid.T) Assignment {
		return Assignment{
			Cut: Cut(rapid.Uint8Max(CutCount-1).Draw(t, "cut")), RenditionCap: rapid.Uint8Max(AudioOnly).Draw(t, "cap"),
			ChunkMilliseconds: rapid.Uint8Max(WholeParts).Draw(t, "chunk length"),
		}
	})
)

// fillValue draws every exported field under value, so that a field which the encoding lacks fails the test.
// Numbers are not negative, and durations are whole microseconds. An empty list or map is nil.
func fillValue(t *rapid.T, value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *Assignment:
		*target = assignments.Draw(t, "assignment")
	case *EntryRule:
		*target = EntryRule{rapid.Uint8Max(AudioOnly).Draw(t, "cap"), rapid.Float64Range(0, math.MaxFloat64).Draw(t, "rate")}
	case *BudgetStep:
		form := assignments.Draw(t, "form")
		*target = BudgetStep{rapid.Int64().Draw(t, "budget"), form.Cut, form.ChunkMilliseconds}
	case *Shortfall:
		*target = Shortfall(rapid.Uint8Max(uint8(ShortfallDelivery)).Draw(t, "shortfall"))
	case *media.Track:
		*target = media.Track(rapid.IntRange(0, media.TrackCount-1).Draw(t, "track"))
	case *time.Duration:
		*target = time.Duration(rapid.Int64Range(0, math.MaxInt64/1000).Draw(t, "microseconds")) * time.Microsecond
	case *string:
		*target = rapid.OneOf(rapid.Just(""), names).Draw(t, "name")
	case *bool:
		*target = rapid.Bool().Draw(t, "flag")
	case *uint64:
		*target = rapid.Uint64().Draw(t, "version")
	case *int, *int64:
		value.SetInt(rapid.Int64Min(0).Draw(t, "count"))
	default:
		fillContainer(t, value)
	}
}

func fillContainer(t *rapid.T, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				fillValue(t, fieldValue)
			}
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(t, value.Elem())
	case reflect.Map:
		for _, name := range rapid.SliceOfN(names, 0, 4).Draw(t, "keys") {
			if value.IsNil() {
				value.Set(reflect.MakeMap(value.Type()))
			}
			element := reflect.New(value.Type().Elem()).Elem()
			fillValue(t, element)
			value.SetMapIndex(reflect.ValueOf(name), element)
		}
	case reflect.Slice:
		if length := rapid.IntRange(0, MaxPlayerReports).Draw(t, "length"); length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillValue(t, value.Index(index))
		}
	default:
		t.Fatalf("no generator for type %s", value.Type())
	}
}

func drawValue[T any](t *rapid.T) *T {
	value := new(T)
	fillValue(t, reflect.ValueOf(value).Elem())
	return value
}

func requireSameReport(t require.TestingT, expected, decoded *Report) {
	actual := *decoded
	if actual.storage = nil; len(actual.Links) == 0 {
		actual.Links = nil
	}
	if len(actual.Channels) == 0 {
		actual.Channels = nil
	}
	require.Equal(t, expected, &actual)
}

func TestEveryReportRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		// The second report reuses the memory of the first.
		decoded := &Report{}
		for range 2 {
			report := drawValue[Report](t)
			require.NoError(t, decoded.Decode(report.Encode()))
			requireSameReport(t, report, decoded)
		}
	})
}

func TestReportWithTheLongestListsRoundTrips(t *testing.T) {
	report, decoded := &Report{Links: make([]LinkReport, maxListLength)}, &Report{}
	for index := range maxListLength {
		report.Channel(strconv.Itoa(index)).HLSViewers = index
	}
	require.NoError(t, decoded.Decode(report.Encode()))
	requireSameReport(t, report, decoded)
}

func TestReportWithoutATrailerDoesNotRuleOutAFault(t *testing.T) {
	expected, decoded := newTestReport(), &Report{}
	content, err := decompressMessage(expected.Encode())
	require.NoError(t, err)
	var trailer fieldCodec
	trailer.visitChannelTrailer(expected.Channel("c"))
	require.NoError(t, decoded.Decode(compressMessage(content[:len(content)-len(trailer.buffer)])))
	expected.Channel("c").Shortfall = ShortfallDelivery
	requireSameReport(t, expected, decoded)
}

func TestEveryUpdateRoundTripsAndYieldsItsPlan(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		base, next := drawValue[Plan](t), drawValue[Plan](t)
		if base.Version = max(base.Version, 1); rapid.Bool().Draw(t, "omits the default") {
			next.Default = nil
		}
		// Each channel of base is removed, kept or changed.
		next.Channels = maps.Collect(maps.All(next.Channels))
		for _, id := range slices.Sorted(maps.Keys(base.Channels)) {
			if rapid.Bool().Draw(t, "stays") {
				next.Channels[id] = rapid.SampledFrom([]ChannelPlan{base.Channels[id], *drawValue[ChannelPlan](t)}).Draw(t, "channel")
			}
		}
		for _, update := range []Update{{Plan: *next}, Diff(base, next)} {
			decoded, err := DecodeUpdate(update.Encode())
			require.NoError(t, err)
			require.Equal(t, update, decoded)
			applied, applies := decoded.Apply(base)
			require.True(t, applies)
			require.Equal(t, next, applied)
		}
	})
}
