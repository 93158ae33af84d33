package experiment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// changesPerDelay is how many changes pass before other witnesses are delayed.
const changesPerDelay = 50

// ChurnReport is the result of RunChurn.
type ChurnReport struct {
	Load        *bench.Report `json:"load"`
	ChangeCount int           `json:"changes"`
	// MaxWitnessLag is the most epochs by which a witness was seen to be behind.
	MaxWitnessLag ids.Epoch `json:"max_witness_lag_epochs"`
}

// RunChurn removes and adds an async standby, changeCount times in all, while a
// minority of the witnesses learn of each epoch up to maxDelay late. A new term
// is an error.
func (e *Experiment) RunChurn(ctx context.Context, changeCount int, maxDelay time.Duration) (*ChurnReport, error) {
	report := &ChurnReport{}
	before, name, err := e.selectMember(ctx, topology.RoleAsync)
	if err != nil {
		return report, err
	}
	report.Load, err = e.RunUnderLoad(ctx, func(ctx context.Context) error {
		for ; report.ChangeCount < changeCount; report.ChangeCount++ {
			status, err := e.Cluster.GetAdmin().GetStatus(ctx)
			if err == nil && report.ChangeCount%changesPerDelay == 0 {
				e.Log("%d changes, epoch %d, term %d", report.ChangeCount, status.Epoch, status.Term)
				err = e.delayWitnesses(ctx, report.ChangeCount/changesPerDelay, maxDelay)
			}
			if err != nil {
				return err
			}
			report.recordWitnessLag(status)
			if err := e.runSteps(ctx, name, []step{removeMember, addMember}[report.ChangeCount%2]); err != nil {
				return fmt.Errorf("change %d: %w", report.ChangeCount+1, err)
			}
			if term := e.Cluster.GetAdmin().LearnConfiguration(nil).Term; term != before.Term {
				return fmt.Errorf("a false failover began term %d at change %d", term, report.ChangeCount+1)
			}
		}
		return nil
	})
	return report, err
}

func (r *ChurnReport) recordWitnessLag(status *admin.Status) {
	for _, witness := range status.Witnesses {
		if witness.Epoch != nil {
			r.MaxWitnessLag = max(r.MaxWitnessLag, status.Epoch-*witness.Epoch)
		}
	}
}

// delayWitnesses delays the Raft traffic of a minority that depends on round:
// the first by maxDelay, the second by half of it. Their probes of the primary
// keep their speed, so they keep voting on it from an old epoch.
func (e *Experiment) delayWitnesses(ctx context.Context, round int, maxDelay time.Duration) error {
	e.Cluster.ResetLinks()
	status, err := e.WaitUntilNormal(ctx)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(slices.Clone(status.Witnesses), func(witness admin.WitnessStatus) bool { return witness.Leader })
	for index := range len(followers) / 2 {
		delayed, shape := followers[(round+index)%len(followers)], linkemulator.Shape{RoundTrip: 2 * maxDelay >> index}
		for _, other := range status.Witnesses {
			err = errors.Join(err, e.Cluster.SetLink(linkemulator.Link{A: delayed.Name, B: other.Name, Shape: shape}))
		}
	}
	return err
}
