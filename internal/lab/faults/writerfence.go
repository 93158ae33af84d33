package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	fencedLogName  = "faults-fenced"
	contenderCount = 3
	// A contender fences at random times, on average once in this period. Meanwhile it uses its last token, valid or not.
	meanFenceInterval    = time.Second
	fencedAppendInterval = 5 * time.Millisecond
	// fencedCallTimeout outlasts a failover, so that appends are retried across one.
	fencedCallTimeout = 10 * time.Second
)

// fenceLoad is a log of its own, which several writers keep taking over from each other.
type fenceLoad struct {
	client *client.Client
	// verdicts takes the results of checker.
	verdicts   *history.Checker
	checker    history.FenceChecker
	stop       context.CancelFunc
	contenders sync.WaitGroup
	fenceCount atomic.Uint64
}

func (s *Session) startFenceLoad(ctx context.Context) error {
	request := admin.CreateLogsRequest{Names: []string{fencedLogName}, Policy: map[string]string{"history_until_trim": "true"}}
	if err := retryUntilSuccess(ctx, func() error { _, err := s.admin.CreateLogs(ctx, request); return err }); err != nil {
		return describeFailure("create log "+fencedLogName, err)
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.fences = &fenceLoad{client: s.clients[0].Log(fencedLogName), verdicts: s.defaultLog.checker, stop: stop}
	for range contenderCount {
		s.fences.contenders.Go(func() { s.fences.runContender(running) })
	}
	return nil
}

func (l *fenceLoad) runContender(ctx context.Context) {
	var token client.WriterToken
	for ctx.Err() == nil {
		writing, cancel := context.WithTimeout(ctx, rand.N(2*meanFenceInterval))
		former := token // Its appends may go on during the next fence, and after it.
		l.contenders.Go(func() { l.useToken(ctx, former, writing.Done()) })
		wait.Sleep(ctx, rand.N(meanFenceInterval))
		fencing, cancelFence := context.WithTimeout(ctx, fencedCallTimeout)
		next, last, err := l.client.FenceWriters(fencing)
		if cancelFence(); err == nil {
			end := last.Offset + 1
			if last == (client.Cursor{}) {
				end = 0
			}
			token = next
			l.fenceCount.Add(1)
			l.verdicts.RecordCheck(history.PromiseWriterFenced, l.checker.RecordFence(token.Epoch, end))
		}
		<-writing.Done()
		cancel()
	}
}

// useToken appends and trims until isDone is closed.
func (l *fenceLoad) useToken(ctx context.Context, token client.WriterToken, isDone <-chan struct{}) {
	writer := l.client.WithWriterToken(token)
	defer writer.Close()
	for count := 1; ; count++ {
		select {
		case <-isDone:
			return
		case <-time.After(fencedAppendInterval):
		}
		calling, cancel := context.WithTimeout(ctx, fencedCallTimeout)
		description, newest := "an append", l.checker.GetNewestToken()
		var err error
		if count%50 == 0 { // The offset grows slowly, so that the final read has nearly every record.
			description, err = "a trim", writer.Trim(calling, ids.Offset(l.fenceCount.Load()))
		} else {
			var offset ids.Offset
			number := l.checker.BeginAppend(token.Epoch)
			offset, err = writer.Append(calling, strconv.AppendInt(nil, int64(number), 10))
			l.checker.EndAppend(number, offset, err == nil, errors.Is(err, client.ErrRefused))
		}
		if cancel(); err == nil {
			l.verdicts.RecordCheck(history.PromiseWriterFenced, history.CheckSuccess(description, token.Epoch, newest))
		}
	}
}

// finish stops the contenders, and checks every retained record. l may be nil.
func (l *fenceLoad) finish(ctx context.Context, timeout time.Duration) error {
	if l == nil {
		return nil
	}
	l.stop()
	l.contenders.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	first := ids.Offset(l.fenceCount.Load()) // No trim goes beyond it, not even one whose outcome is unknown.
	bounds, err := l.client.GetBounds(ctx)
	if err != nil || bounds.SavedOffset <= first {
		return describeFailure("log "+fencedLogName, errors.Join(err, l.checker.CheckSavedAreRead(first)))
	}
	reader := l.client.NewReader(client.ReadOptions{From: &first})
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			l.verdicts.RecordCheck(history.PromiseWriterFenced, l.checker.CheckSavedAreRead(first))
			return nil
		} else if err != nil {
			return fmt.Errorf("read log %s: %w", fencedLogName, err)
		}
		number, err := strconv.Atoi(string(record.Data))
		if err == nil {
			err = l.checker.CheckRecord(number, record.Offset)
		}
		l.verdicts.RecordCheck(history.PromiseWriterFenced, err)
	}
}

// WaitForTakeovers waits until count more writer fences have returned. It needs Options.FencesWriters.
func (s *Session) WaitForTakeovers(ctx context.Context, count uint64) error {
	for target := s.fences.fenceCount.Load() + count; s.fences.fenceCount.Load() < target; {
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return fmt.Errorf("%d writer fences have returned, expected %d: %w", s.fences.fenceCount.Load(), target, err)
		}
	}
	return nil
}
