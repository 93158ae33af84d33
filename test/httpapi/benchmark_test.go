package httpapi_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// httpTarget appends over HTTP with idempotent producers, and reads back through
// the embedded native target.
type httpTarget struct {
	*bench.LogTarget
	client      *http.Client
	url         string
	contentType string
	encode      func(body []byte, records [][]byte) []byte
}

func (h *httpTarget) Connect(ctx context.Context, _ int) (bench.Writer, error) {
	created, err := sendRequest(ctx, h.client, http.MethodPost, h.url+"/v1/producers", "", nil)
	var body []byte
	var sequence int
	return bench.NewBlockingWriter(1, func(records [][]byte) (uint64, error) {
		body, sequence = h.encode(body[:0], records), sequence+1
		target := fmt.Sprintf("%s/v1/records?producer=%s&sequence=%d", h.url, created.Producer, sequence)
		actual, err := sendRequest(ctx, h.client, http.MethodPost, target, h.contentType, bytes.NewReader(body))
		return actual.Offset, errors.Join(err, expectStatus("append", actual, http.StatusOK))
	}, func() {}), errors.Join(err, expectStatus("create a producer", created, http.StatusOK))
}

func encodeBinary(body []byte, records [][]byte) []byte {
	for _, content := range records {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(content))), content...)
	}
	return body
}

func encodeJSON(body []byte, records [][]byte) []byte {
	body = append(body, `{"records":[`...)
	for _, content := range records {
		body = append(base64.StdEncoding.AppendEncode(append(body, `{"base64":"`...), content), `"},`...)
	}
	return append(body[:len(body)-1], "]}"...)
}

// BenchmarkBatchedAppends compares the protocols on one cluster of three data
// nodes in $TMPDIR, in alternating rounds. Every record is read back.
//
//	go test ./test/httpapi -run '^$' -bench BatchedAppends -benchtime 1x
func BenchmarkBatchedAppends(b *testing.B) {
	const roundCount = 3
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}})
	cluster, err := devcluster.Open(devcluster.Options{Directory: b.TempDir(), Executable: clustertest.GetBinary(b), Topology: description, DirectLocal: true})
	require.NoError(b, err)
	defer cluster.Close()
	status, err := cluster.WaitUntilHealthy(b.Context())
	require.NoError(b, err)
	clientOptions, err := client.LoadOptions(cluster.GetContextPath())
	require.NoError(b, err)
	native, err := bench.NewLogTarget(clientOptions)
	require.NoError(b, err)
	defer native.Close()
	httpClient, url := cluster.GetAdmin().GetHTTPClient(), "https://"+status.FindMember(status.Primary).Address

	for _, size := range []bench.Size{1024, 100} {
		options := bench.Options{Connections: 32, BatchSize: 256, Size: size, Warmup: 500 * time.Millisecond, Duration: 3 * time.Second}
		for round := range roundCount {
			for _, protocol := range []struct {
				name   string
				target bench.Target
			}{
				{"native", native},
				{"binary", &httpTarget{native, httpClient, url, "application/vnd.epochlog.records", encodeBinary}},
				{"json", &httpTarget{native, httpClient, url, "application/json", encodeJSON}},
			} {
				b.Run(fmt.Sprintf("size=%d/round=%d/%s", size, round, protocol.name), func(b *testing.B) { measureTarget(b, options, protocol.target) })
			}
		}
	}
}

func measureTarget(b *testing.B, options bench.Options, target bench.Target) {
	report, err := bench.Run(b.Context(), options, target)
	require.NoError(b, err)
	if !report.Verified || report.Refused+report.Unknown+report.Mismatched > 0 {
		b.Fatalf("verified: %t, refused: %d, unknown: %d, mismatched: %d: %s", report.Verified, report.Refused, report.Unknown, report.Mismatched, report.FirstError)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(report.RecordsPerSecond, "records/s")
	b.ReportMetric(report.P99Ms, "p99-ms")
}
