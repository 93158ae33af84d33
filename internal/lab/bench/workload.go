package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/epochlog/epochlog/internal/units"
)

const (
	// headerBytes holds a record's run ID, connection index and serial number.
	headerBytes    = 16
	connectionBits = 20
	maxConnections = 1 << connectionBits
	// burstFlag is the top bit of the serial number in a header.
	burstFlag = 1 << 55
	// corpusBytes is beyond the window of common compressors.
	corpusBytes = 32 << 20
	pageBytes   = 8192
)

// Size is a record size in bytes, or SizeWAL. It implements pflag.Value.
type Size int

// SizeWAL selects the sizes of PostgreSQL's WAL records under pgbench: a mean
// of 944 B and a median of 72 B, with page images as 11% of the records.
const SizeWAL Size = -1

// Set parses "wal" or a number of bytes.
func (s *Size) Set(text string) error {
	if text == "wal" {
		*s = SizeWAL
		return nil
	}
	size, err := units.ParseBytes(text)
	if err != nil || size < headerBytes {
		return fmt.Errorf("size is %q, expected \"wal\" or at least %d bytes", text, headerBytes)
	}
	*s = Size(size)
	return nil
}

func (s *Size) String() string {
	if *s == SizeWAL {
		return "wal"
	}
	return strconv.Itoa(int(*s))
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

func (s *Size) getMaxBytes() int {
	if *s == SizeWAL {
		return pageBytes
	}
	return int(*s)
}

// recordID identifies a record within a run.
type recordID struct {
	connection uint32
	serial     uint64
	// isInBurst selects the size, and is no part of the identity.
	isInBurst bool
}

// workload derives a record's size and content from its ID, so that the
// verifier needs no copy of what was written.
type workload struct {
	runID   uint64
	options Options
	corpus  []byte
}

func newWorkload(options Options) *workload {
	w := &workload{runID: rand.Uint64N(1 << (56 - connectionBits)), options: options}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.runID)
	source := rand.NewChaCha8(seed)
	w.corpus = make([]byte, corpusBytes+max(options.Size.getMaxBytes(), int(options.Bursts.Size), int(options.LargeSize)))
	if options.Compressible {
		fillWithRows(w.corpus, rand.New(source))
	} else {
		_, _ = source.Read(w.corpus) // It never fails.
		w.corpus = bytes.ReplaceAll(w.corpus, []byte{'\n'}, []byte{' '})
	}
	return w
}

// fillWithRows writes text with the redundancy of a table's rows.
func fillWithRows(corpus []byte, random *rand.Rand) {
	states := []string{"admitted", "observed", "transferred", "discharged"}
	var row []byte
	for index := 0; len(corpus) > 0; index++ {
		row = fmt.Appendf(row[:0], "id=%09d patient=%07d ward=%02d state=%-12s value=%08x;",
			index, random.IntN(500_000), random.IntN(40), states[random.IntN(len(states))], random.Uint32())
		corpus = corpus[copy(corpus, row):]
	}
}

func (w *workload) getSize(id recordID) Size {
	switch {
	case w.options.isLargeWriter(id.connection):
		return w.options.LargeSize
	case id.isInBurst && w.options.Bursts.Size > 0:
		return w.options.Bursts.Size
	default:
		return w.options.Size
	}
}

// getBody returns the bytes of a record after its header.
func (w *workload) getBody(id recordID) []byte {
	nominal := w.getSize(id)
	size := uint64(nominal)
	if nominal == SizeWAL {
		hash := hashRecord(id, w.runID)
		size = 40 + (hash>>48)%57
		if (hash>>32&0xffff)%100 < 11 {
			size = pageBytes - (hash>>48)%321 // A page image omits the page's free space.
		}
	}
	// A connection walks through the corpus, which spares a cache miss for each record.
	start := mixBits(uint64(id.connection)) + id.serial*uint64(nominal.getMaxBytes()+1)
	return w.corpus[start%corpusBytes:][:size-headerBytes]
}

func (w *workload) appendRecord(buffer []byte, id recordID) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, spreadBits(w.runID<<connectionBits|uint64(id.connection)))
	serial := id.serial
	if id.isInBurst {
		serial |= burstFlag
	}
	return append(binary.LittleEndian.AppendUint64(buffer, spreadBits(serial)), w.getBody(id)...)
}

// parseRecord returns the ID of a record, and false if it is another writer's.
func (w *workload) parseRecord(data []byte) (recordID, bool) {
	if len(data) < headerBytes {
		return recordID{}, false
	}
	origin, serial := gatherBits(binary.LittleEndian.Uint64(data)), gatherBits(binary.LittleEndian.Uint64(data[8:]))
	id := recordID{connection: uint32(origin % maxConnections), serial: serial &^ burstFlag, isInBurst: serial&burstFlag != 0}
	return id, origin>>connectionBits == w.runID
}

// spreadBits puts 56 bits into bytes whose top bit is set. No record then
// contains a newline, and `epochlog read` can print a log that bench wrote.
func spreadBits(value uint64) (spread uint64) {
	for index := range 8 {
		spread |= (value>>(7*index)&0x7f | 0x80) << (8 * index)
	}
	return spread
}

func gatherBits(spread uint64) (value uint64) {
	for index := range 8 {
		value |= spread >> (8 * index) & 0x7f << (7 * index)
	}
	return value
}

func (w *workload) isIntact(id recordID, data []byte) bool {
	return bytes.Equal(data[headerBytes:], w.getBody(id))
}

func hashRecord(id recordID, salt uint64) uint64 {
	return mixBits(mixBits(uint64(id.connection)<<40^id.serial) + salt)
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// shares holds the cumulative fraction of the load up to each connection.
type shares []float64

func newShares(options Options) shares {
	logCount := options.getLogCount()
	getWeight := func(connection int) float64 { return math.Pow(float64(connection/logCount+1), -options.Skew) }
	logTotals := make([]float64, logCount)
	for index := range options.Connections {
		logTotals[index%logCount] += getWeight(index)
	}
	cumulative, total := make(shares, options.Connections), 0.0
	for index := range cumulative {
		log := index % logCount
		total += math.Pow(float64(log+1), -options.LogSkew) * getWeight(index) / logTotals[log]
		cumulative[index] = total
	}
	for index := range cumulative {
		cumulative[index] /= total
	}
	return cumulative
}

// findConnection maps a fraction in [0, 1) to the index of a connection.
func (s shares) findConnection(fraction float64) int {
	index, _ := slices.BinarySearch(s, fraction)
	return index
}
