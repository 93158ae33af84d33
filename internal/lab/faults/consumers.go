package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxConsumerPause lets a short history window pass a consumer.
	maxConsumerPause   = 3 * time.Second
	consumerRunTimeout = 3 * time.Second
)

// consumerCheck runs one named consumer, and remembers what its results have promised.
type consumerCheck struct {
	*logSession
	consumerName string
	// The cluster must resume the consumer between acknowledged and requested.
	acknowledged, requested ids.Offset
}

// FormatConsumerName returns the name of one of Options.ConsumerCount consumers.
func FormatConsumerName(index int) string { return fmt.Sprint("faults-", index+1) }

// createConsumers precedes the load and the faults, so no request that moves a consumer is ever of unknown outcome.
func (s *logSession) createConsumers(ctx context.Context) error {
	for index := range s.options.ConsumerCount {
		settings := client.ConsumerSettings{From: &s.startOffset, Reset: true}
		if _, _, err := s.client.CreateConsumer(ctx, FormatConsumerName(index), settings); err != nil {
			return err
		}
	}
	return nil
}

func (s *logSession) startConsumers(ctx context.Context) {
	for index := range s.options.ConsumerCount {
		c := &consumerCheck{logSession: s, consumerName: FormatConsumerName(index), acknowledged: s.startOffset, requested: s.startOffset}
		s.consumers = append(s.consumers, c)
		s.writers.Go(func() {
			for wait.Sleep(ctx, rand.N(maxConsumerPause)) == nil {
				running, cancel := context.WithTimeout(ctx, consumerRunTimeout)
				node, _ := s.observer.pickNode()
				_ = c.consume(running, node) // Faults may cost time.
				cancel()
			}
		})
	}
}

// finishConsumers reads the rest of each hold, and then ends it.
func (s *logSession) finishConsumers(ctx context.Context) error {
	for _, c := range s.consumers {
		if err := c.consume(ctx, ""); err != nil {
			return fmt.Errorf("consumer %s: %w", c.consumerName, err)
		}
		if _, err := s.client.DeleteConsumer(ctx, c.consumerName); err != nil {
			return err
		}
	}
	return nil
}

// consume resumes the consumer, reads to the end of the log on node, and commits that.
func (c *consumerCheck) consume(ctx context.Context, node string) error {
	consumer, err := c.client.ResumeConsumer(ctx, c.consumerName)
	if err != nil {
		return c.checkRefusal(ctx, err)
	}
	cursor, last := readCursor{}, consumer.GetCursor()
	if last != (client.Cursor{}) {
		cursor.next = last.Offset + 1
	}
	c.checker.RecordResumption(c.consumerName, cursor.next, c.acknowledged, c.requested)
	c.acknowledged, c.requested = cursor.next, max(c.requested, cursor.next)

	reading, cancel := context.WithTimeout(ctx, consumerRunTimeout/2)
	defer cancel()
	if node == "" {
		reading = ctx
	}
	reader := consumer.NewReader(client.ReadOptions{Node: node})
	defer reader.Close()
	record, readErr := reader.Next(reading)
	for ; readErr == nil; record, readErr = reader.Next(reading) {
		c.recordRead(&cursor, reader.GetNode(), record.Offset, record.Data)
		last = record.GetCursor()
	}
	if !errors.Is(readErr, io.EOF) && cursor.recordCount == 0 {
		return c.checkRefusal(ctx, readErr)
	}
	c.requested = max(c.requested, cursor.next)
	if err := consumer.Commit(ctx, last); err != nil {
		return c.checkRefusal(ctx, err)
	}
	c.acknowledged = cursor.next
	return nil
}

// checkRefusal accepts the loss of records only if the cluster reports that it has dropped the hold, and a divergence only after an override.
func (c *consumerCheck) checkRefusal(ctx context.Context, refusal error) error {
	var isExplained bool
	switch {
	case errors.Is(refusal, client.ErrReleased):
		statuses, err := c.client.ListConsumers(ctx)
		if err != nil {
			return err
		}
		for _, status := range statuses {
			isExplained = isExplained || status.Name == c.consumerName && status.State == client.ConsumerHoldDropped
		}
	case errors.Is(refusal, client.ErrDiverged):
		status, err := c.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		isExplained = status.Configuration.ForcedTerm != 0
	case !errors.Is(refusal, client.ErrUnknownConsumer):
		return refusal
	}
	if isExplained {
		return nil
	}
	c.checker.RecordCheck(history.PromiseConsumerResumes, fmt.Errorf("consumer %s, at offset %d: %w", c.consumerName, c.acknowledged, refusal))
	return refusal
}
