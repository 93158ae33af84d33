package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/experiment"
)

const (
	floorSmallFlush = "flush-4k"
	floorLargeFlush = "flush-64k"
	floorRoundTrip  = "round-trip"
	floorBandwidth  = "bandwidth"

	replicaCount   = 3
	floorFileBytes = 256 << 20
	bulkWriteBytes = 4 << 20
)

// recycledFile overwrites allocated blocks in sequence, bypassing the page cache.
// That is the cheapest durable write that a file system offers.
type recycledFile struct {
	file   *os.File
	offset int64
}

func (f *recycledFile) flushBlock(block []byte) error {
	if f.offset+int64(len(block)) > floorFileBytes {
		f.offset = 0
	}
	_, err := f.file.WriteAt(block, f.offset)
	f.offset += int64(len(block))
	return errors.Join(err, unix.Fdatasync(int(f.file.Fd())))
}

func (s *suite) measureFloor(ctx context.Context, directory string) error {
	block, err := unix.Mmap(-1, 0, bulkWriteBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE) // Aligned for O_DIRECT.
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(block) }()
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // As the log does: it raises the bandwidth, where it is granted.
	rand.Read(block)
	files := make([]*recycledFile, replicaCount)
	for index := range files {
		file, err := os.OpenFile(filepath.Join(directory, fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		files[index] = &recycledFile{file: file}
		for range floorFileBytes / bulkWriteBytes {
			if err := files[index].flushBlock(block); err != nil {
				return err
			}
		}
	}
	record := func(scenario string, measure func(context.Context) (values, error), duration time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		measured, err := measure(ctx)
		s.addTrial(trial{System: floorName, Scenario: scenario}, measured, err)
	}
	record(floorRoundTrip, measureRoundTrip, s.duration/2)
	record(floorSmallFlush, func(ctx context.Context) (values, error) { return measureFlushes(ctx, files, block[:4<<10]) }, s.duration)
	record(floorLargeFlush, func(ctx context.Context) (values, error) { return measureFlushes(ctx, files, block[:64<<10]) }, 2*s.duration)
	record(floorBandwidth, func(ctx context.Context) (values, error) { return measureBandwidth(ctx, files, block) }, 3*s.duration)
	return ctx.Err()
}

// measureFlushes samples the slowest of simultaneous flushes until ctx ends. Each
// thread times only its own system calls, so the floor includes no wake-up.
func measureFlushes(ctx context.Context, files []*recycledFile, block []byte) (values, error) {
	return sampleLatency(ctx, func() (time.Duration, error) {
		var writers errgroup.Group
		var readyCount atomic.Int32
		durations := make([]time.Duration, len(files))
		for index, file := range files {
			writers.Go(func() error {
				for readyCount.Add(1); int(readyCount.Load()) < len(files); {
					runtime.Gosched()
				}
				start := time.Now()
				err := file.flushBlock(block)
				durations[index] = time.Since(start)
				return err
			})
		}
		err := writers.Wait()
		return slices.Max(durations), err
	})
}

func measureBandwidth(ctx context.Context, files []*recycledFile, block []byte) (values, error) {
	var writers errgroup.Group
	var byteCount atomic.Int64
	start := time.Now()
	for _, file := range files {
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = file.flushBlock(block)
				byteCount.Add(int64(len(block)))
			}
			return err
		})
	}
	err := writers.Wait()
	return values{metricMegabytes: float64(byteCount.Load()) / 1e6 / time.Since(start).Seconds()}, err
}

// measureRoundTrip echoes a record over plaintext TCP between two threads.
func measureRoundTrip(ctx context.Context) (values, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	near, err := makeBlocking(net.Dial("tcp", listener.Addr().String()))
	if err != nil {
		return nil, err
	}
	defer near.Close()
	far, err := makeBlocking(listener.Accept())
	if err != nil {
		return nil, err
	}
	go func() {
		defer far.Close()
		// The wrappers hide the methods with which Copy would splice. An error shows at the near end.
		_, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far})
	}()
	message := make([]byte, experiment.RecordBytes)
	return sampleLatency(ctx, func() (time.Duration, error) {
		start := time.Now()
		_, err := near.Write(message)
		if err == nil {
			_, err = io.ReadFull(near, message)
		}
		return time.Since(start), err
	})
}

// makeBlocking takes a socket out of Go's poller, which would otherwise run both
// ends on one thread and skip the wake-up that two processes pay.
func makeBlocking(conn net.Conn, err error) (*os.File, error) {
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		return nil, err
	}
	return file, unix.SetNonblock(int(file.Fd()), false)
}

func sampleLatency(ctx context.Context, measure func() (time.Duration, error)) (values, error) {
	var samples []float64
	for len(samples) == 0 || ctx.Err() == nil {
		duration, err := measure()
		if err != nil {
			return nil, err
		}
		samples = append(samples, duration.Seconds()*1000)
	}
	slices.Sort(samples)
	return values{metricP50: samples[len(samples)/2], metricP99: samples[len(samples)*99/100]}, nil
}
