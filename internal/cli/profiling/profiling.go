// Package profiling writes runtime profiles to files when the process gets a signal. Unlike
// net/http/pprof it opens no port, so only the process's owner can ask for one.
package profiling

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"syscall"
	"time"
)

// mutexSampleFraction records one in this many contention events.
const mutexSampleFraction = 10

// Profiler captures CPU, mutex, heap and goroutine profiles on SIGUSR1, and an execution trace
// on SIGUSR2. It costs nothing between captures.
type Profiler struct {
	Directory string
	// Name starts the name of each file.
	Name string
	// Duration is the length of a capture.
	Duration time.Duration
	Logger   *slog.Logger
}

// Start handles the signals until stop is called, which completes a capture in progress.
func (p *Profiler) Start() (stop func(), err error) {
	if err := os.MkdirAll(p.Directory, 0o700); err != nil {
		return nil, err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case received := <-signals:
				p.handleSignal(ctx, received)
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() {
		signal.Stop(signals)
		cancel()
		<-stopped
	}, nil
}

func (p *Profiler) handleSignal(ctx context.Context, received os.Signal) {
	ctx, cancel := context.WithTimeout(ctx, p.Duration)
	defer cancel()
	prefix := filepath.Join(p.Directory, p.Name+"-"+time.Now().UTC().Format("20060102T150405.000"))
	var err error
	if received == syscall.SIGUSR2 {
		err = recordInterval(ctx, prefix+".trace", trace.Start, trace.Stop)
	} else {
		err = captureProfiles(ctx, prefix)
	}
	if err != nil {
		p.Logger.Warn("cannot write a profile", "error", err)
		return
	}
	p.Logger.Info("profile written", "files", prefix+".*")
}

func captureProfiles(ctx context.Context, prefix string) error {
	runtime.SetMutexProfileFraction(mutexSampleFraction)
	err := recordInterval(ctx, prefix+".cpu.pprof", pprof.StartCPUProfile, pprof.StopCPUProfile)
	// The mutex profile is scaled when it is recorded, so sampling can stop before it is written.
	runtime.SetMutexProfileFraction(0)
	for _, name := range []string{"mutex", "heap", "goroutine"} {
		err = errors.Join(err, writeFile(prefix+"."+name+".pprof", func(file io.Writer) error { return pprof.Lookup(name).WriteTo(file, 0) }))
	}
	return err
}

// recordInterval runs a recorder until ctx ends.
func recordInterval(ctx context.Context, path string, start func(io.Writer) error, stop func()) error {
	return writeFile(path, func(file io.Writer) error {
		if err := start(file); err != nil {
			return err
		}
		<-ctx.Done()
		stop()
		return nil
	})
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
