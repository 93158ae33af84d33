package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const crashPollInterval = 100 * time.Millisecond

// FindWriteProblem returns nil if the cluster takes writes.
func FindWriteProblem(status *admin.Status) error {
	if !status.Writable {
		return fmt.Errorf("not writable: %s", status.Reason)
	}
	return nil
}

// FindHealthProblem returns nil if the cluster takes writes, every member has
// joined with its history and serves reads, and every witness votes.
func FindHealthProblem(status *admin.Status) error {
	if err := FindWriteProblem(status); err != nil {
		return err
	}
	for _, member := range status.Members {
		joined := member.Role != topology.RoleJoining && member.Role != topology.RoleNeedsResync
		if !joined || !member.Connected || !member.Readable || !member.Complete || member.Retiring {
			return fmt.Errorf("%s is %s (connected %t, readable %t, complete %t, retiring %t) %s",
				member.Name, member.Role, member.Connected, member.Readable, member.Complete, member.Retiring, member.Detail)
		}
	}
	for _, witness := range status.Witnesses {
		if !witness.Voting {
			return fmt.Errorf("%s does not vote: %s", witness.Name, witness.Detail)
		}
	}
	return nil
}

// WaitForStatus polls the status of any cluster until findProblem returns nil.
// When ctx ends, the error has the last problem.
func WaitForStatus(ctx context.Context, client *admin.Client, findProblem func(*admin.Status) error) (*admin.Status, error) {
	status, err := client.WaitUntil(ctx, func(status *admin.Status) bool { return findProblem(status) == nil })
	if err != nil && status != nil {
		err = fmt.Errorf("%w: %w", findProblem(status), ctx.Err())
	}
	return status, err
}

// WaitUntilHealthy waits until FindHealthProblem finds none. It fails at once if
// a member or witness has crashed and was not started again.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) (*admin.Status, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil {
			if err := c.findCrashedProcess(); err != nil {
				cancel(err)
			}
			time.Sleep(crashPollInterval)
		}
	}()
	status, err := WaitForStatus(ctx, c.admin, FindHealthProblem)
	if cause := context.Cause(ctx); err != nil && !errors.Is(err, cause) {
		return status, cause
	}
	return status, err
}

func (c *Cluster) findCrashedProcess() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	configuration := c.admin.LearnConfiguration(nil)
	for _, process := range c.processes {
		isNeeded := configuration == nil || configuration.FindMemberByName(process.Name) != nil || configuration.FindWitnessByName(process.Name) != nil
		if isNeeded && process.child != nil && process.child.hasExited() && !process.child.exitExpected.Load() {
			return errors.New(c.describeCrash(process.Name, process.child.command.ProcessState))
		}
	}
	return nil
}

// ApplyChange commits an operator's change and waits until it has taken effect.
func (c *Cluster) ApplyChange(ctx context.Context, change topology.Change) error {
	return ApplyChange(ctx, c.admin, change)
}

// ApplyChange is Cluster.ApplyChange for the log of any client.
func ApplyChange(ctx context.Context, client *admin.Client, change topology.Change) error {
	outcome, err := client.Submit(ctx, change)
	if err != nil {
		return fmt.Errorf("%s: %w", change.Kind, err)
	}
	progress, err := client.WaitForChange(ctx, change, outcome, nil)
	if err != nil || progress.Abandoned {
		return errors.Join(fmt.Errorf("%s: %s", change.Kind, progress.Message), err)
	}
	return nil
}

// AddStandby provisions and starts a data node, adds it to the configuration,
// and waits until it has joined.
func (c *Cluster) AddStandby(ctx context.Context, name, site string) error {
	process, err := c.AddProcess(name, site, false)
	if err != nil {
		return err
	}
	return c.ApplyChange(ctx, process.NewAddChange())
}

// RemoveStandby removes a member, and waits until no log is held for it. The
// process keeps running.
func (c *Cluster) RemoveStandby(ctx context.Context, name string) error {
	return c.ApplyChange(ctx, topology.Change{Kind: topology.KindRemoveStandby, Name: name})
}

// NewAddChange returns the change that adds the process to the configuration.
func (d Definition) NewAddChange() topology.Change {
	if d.IsWitness {
		return topology.Change{Kind: topology.KindAddWitness, Witness: topology.Witness{Name: d.Name, Site: d.Site, Address: d.Address}}
	}
	return topology.Change{Kind: topology.KindAddStandby, Member: topology.Member{Name: d.Name, Site: d.Site, Address: d.Address, SyncEligible: true}}
}
