package logtest

import (
	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// WriteWAL appends wal in chunks whose sizes vary widely from segment to
// segment, which misleads interpolation.
func WriteWAL(cluster *clustertest.Cluster, logClient *client.Client, c *logview.Cursor, wal []byte) {
	pipeline := logClient.NewPipeline(cluster.NewContext())
	for buffer := []byte(nil); len(wal) > 0; {
		count := min(len(wal), 100<<(c.Next.LSN>>20%3*5))
		records, rest := c.Advance(&buffer, wal[:count])
		cluster.Must(pipeline.Append(func(client.Offset, error) {}, records...))
		wal = wal[count-len(rest):]
	}
	cluster.Must(pipeline.Close())
}

// Database has segments of 1 MiB.
var Database = walformat.Database{SystemID: 0x0102030405060708, SegmentBytes: 1 << 20}
