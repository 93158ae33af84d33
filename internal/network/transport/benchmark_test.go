package transport

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// subprocessVariable makes the test binary a server or many clients, so that neither shares a
// heap or a scheduler with what measures it. Its value is a subprocessTask as JSON.
const subprocessVariable = "TRANSPORT_BENCHMARK_TASK"

var serverProcessors = flag.Int("server-processors", 4, "GOMAXPROCS of the server in benchmarks")

type subprocessTask struct {
	Bundle pki.Bundle
	// Server, ClientCount and RecordBytes are set for clients.
	Server                   wire.Endpoint
	ClientCount, RecordBytes int
}

type resourceUsage struct {
	CPU                   time.Duration
	HeapBytes, StackBytes int64
	PeakResidentBytes     int64
}

// runSubprocess prints one word when it is ready, and runs until its stdin is closed.
func runSubprocess() {
	var task subprocessTask
	panicOnError(json.Unmarshal([]byte(os.Getenv(subprocessVariable)), &task))
	credentials, err := pki.NewCredentials(task.Bundle)
	panicOnError(err)
	cluster := credentials.GetIdentity().Cluster
	var conns []*Conn
	if task.ClientCount > 0 {
		start := time.Now()
		conns = task.connectClients(&Dialer{Credentials: credentials, Cluster: cluster})
		fmt.Println(time.Since(start))
	} else {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		panicOnError(err)
		server := Server{
			Credentials: credentials, Cluster: cluster, HTTP: http.HandlerFunc(writeResourceUsage),
			Services: map[wire.Service]func(context.Context, *Conn){wire.ServiceClient: echoFrames, wire.ServiceControl: echoFrames},
		}
		go func() { panicOnError(server.Serve(context.Background(), listener)) }()
		fmt.Println(listener.Addr())
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	runtime.KeepAlive(conns)
}

// connectClients opens all connections at once, and sends one record on each.
func (task *subprocessTask) connectClients(dialer *Dialer) []*Conn {
	conns, message := make([]*Conn, task.ClientCount), &wire.Append{Payload: make([]byte, task.RecordBytes)}
	var clients sync.WaitGroup
	for index := range conns {
		clients.Go(func() {
			var err error
			conns[index], err = dialer.Dial(context.Background(), task.Server, wire.ServiceClient)
			panicOnError(err)
			panicOnError(exchangeMessage(conns[index], message))
		})
	}
	clients.Wait()
	return conns
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func writeResourceUsage(writer http.ResponseWriter, _ *http.Request) {
	var usage syscall.Rusage
	panicOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	debug.FreeOSMemory()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	panicOnError(json.NewEncoder(writer).Encode(resourceUsage{
		CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), PeakResidentBytes: usage.Maxrss << 10,
		HeapBytes: int64(memory.HeapAlloc), StackBytes: int64(memory.StackInuse),
	}))
}

func startSubprocess(b *testing.B, task subprocessTask, processorCount int) (output string, stop func()) {
	b.Helper()
	encoded, err := json.Marshal(task)
	require.NoError(b, err)
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), subprocessVariable+"="+string(encoded), fmt.Sprint("GOMAXPROCS=", processorCount))
	stdin, err := command.StdinPipe()
	require.NoError(b, err)
	stdout, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	_, err = fmt.Fscanln(stdout, &output)
	require.NoError(b, err)
	return output, func() { require.NoError(b, errors.Join(stdin.Close(), command.Wait())) }
}

func startServerProcess(b *testing.B) *testServer {
	b.Helper()
	server := newTestServer(b, pkitest.NewAuthority(b))
	server.endpoint.Address, server.stop = startSubprocess(b, subprocessTask{Bundle: server.authority.IssueBundle(pki.RoleNode, "main-1")}, *serverProcessors)
	return server
}

func (s *testServer) getResourceUsage(b *testing.B) (usage resourceUsage) {
	b.Helper()
	_, body := s.getHTTP(b, s.newDialer(pki.RoleAdmin, "admin").NewHTTPClient())
	require.NoError(b, json.Unmarshal([]byte(body), &usage))
	return usage
}

// startClientProcess returns once every client has had its first answer.
func (s *testServer) startClientProcess(b *testing.B, clientCount, recordBytes int) (elapsed time.Duration, stop func()) {
	b.Helper()
	task := subprocessTask{Bundle: s.authority.IssueBundle(pki.RoleWriter, "app"), Server: s.endpoint, ClientCount: clientCount, RecordBytes: recordBytes}
	output, stop := startSubprocess(b, task, runtime.GOMAXPROCS(0))
	elapsed, err := time.ParseDuration(output)
	require.NoError(b, err)
	return elapsed, stop
}

// BenchmarkReconnectStorm connects 3,000 clients at once, as a failover does. Meanwhile a witness
// measures round trips on an open connection, and the time to open new ones.
func BenchmarkReconnectStorm(b *testing.B) {
	const clientCount = 3000
	var storms, roundTrips, dials, cpuTimes []time.Duration
	for b.Loop() {
		server := startServerProcess(b)
		witness := server.newDialer(pki.RoleWitness, "witness-1")
		conn, err := server.connect(b, witness, wire.ServiceControl)
		require.NoError(b, err)
		before := server.getResourceUsage(b)
		stopRoundTrips := measureWorstLatency(func() { panicOnError(exchangeKeepalive(conn)) })
		stopDials := measureWorstLatency(func() {
			_, err := server.connect(b, witness, wire.ServiceControl)
			panicOnError(err)
		})
		elapsed, stopClients := server.startClientProcess(b, clientCount, 1<<10)
		storms, roundTrips, dials = append(storms, elapsed), append(roundTrips, stopRoundTrips()), append(dials, stopDials())
		cpuTimes = append(cpuTimes, (server.getResourceUsage(b).CPU-before.CPU)/clientCount)
		server.stop()
		stopClients()
	}
	reportMedian(b, storms, time.Millisecond, "storm-ms")
	reportMedian(b, roundTrips, time.Millisecond, "worst-witness-round-trip-ms")
	reportMedian(b, dials, time.Millisecond, "worst-witness-dial-ms")
	reportMedian(b, cpuTimes, time.Microsecond, "server-cpu-us/handshake")
}

// measureWorstLatency repeats an operation until stop is called.
func measureWorstLatency(operation func()) (stop func() time.Duration) {
	stopping, result := make(chan struct{}), make(chan time.Duration)
	go func() {
		for worst := time.Duration(0); ; {
			start := time.Now()
			operation()
			worst = max(worst, time.Since(start))
			select {
			case <-time.After(5 * time.Millisecond):
			case <-stopping:
				result <- worst
				return
			}
		}
	}()
	return func() time.Duration {
		close(stopping)
		return <-result
	}
}

func reportMedian(b *testing.B, samples []time.Duration, unit time.Duration, name string) {
	b.Helper()
	slices.Sort(samples)
	b.ReportMetric(float64(samples[len(samples)/2])/float64(unit), name)
}

// BenchmarkConnectionMemory reports the server's memory for each of 10,000 connections that
// opened at once and carried one record.
func BenchmarkConnectionMemory(b *testing.B) {
	const clientCount = 10000
	for _, recordBytes := range []int{1 << 10, 8 << 10, 64 << 10} {
		b.Run(fmt.Sprint(recordBytes), func(b *testing.B) {
			for b.Loop() {
				server := startServerProcess(b)
				before := server.getResourceUsage(b)
				_, stopClients := server.startClientProcess(b, clientCount, recordBytes)
				after := server.getResourceUsage(b)
				b.ReportMetric(float64(after.HeapBytes-before.HeapBytes)/clientCount, "heap-B/conn")
				b.ReportMetric(float64(after.StackBytes-before.StackBytes)/clientCount, "stack-B/conn")
				b.ReportMetric(float64(after.PeakResidentBytes)/clientCount, "peak-rss-B/conn")
				server.stop()
				stopClients()
			}
		})
	}
}
