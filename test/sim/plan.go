package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"
	"unsafe"
)

// plannedMilestoneCount exceeds the number of milestones before the faults of a run end.
const plannedMilestoneCount = 1024

// faultPlan is drawn before a run starts, so the code under test cannot change it. It is stored as JSON.
type faultPlan struct {
	// Seed derives the streams of the hosts.
	Seed       uint64
	Parameters *parameters
	// Actions start after their Delay from the start of the run.
	Actions []plannedAction
	// MilestoneFaults start after their Delay from a milestone, and are in the order of those.
	MilestoneFaults []plannedAction
}

type plannedAction struct {
	MilestoneIndex int `json:",omitempty"`
	Delay          time.Duration
	Action         action
	// Seed derives the stream from which the action draws its targets and durations.
	Seed uint64
}

func drawPlan(seed uint64, chosen parameters) *faultPlan {
	plan := &faultPlan{Seed: seed, Parameters: &chosen, Actions: slices.Concat(
		drawActions(deriveStream(seed, "fault times"), chosen.faults, chosen.faultGap, chosen.faultsEndAt),
		drawActions(deriveStream(seed, "operator times"), chosen.operatorActions, chosen.operatorGap, chosen.faultsEndAt),
	)}
	slices.SortStableFunc(plan.Actions, func(left, right plannedAction) int { return cmp.Compare(left.Delay, right.Delay) })
	stream := deriveStream(seed, "milestones")
	for index := range plannedMilestoneCount {
		if len(chosen.faults) > 0 && stream.drawChance(chosen.milestoneFaultRate) {
			plan.MilestoneFaults = append(plan.MilestoneFaults, plannedAction{
				MilestoneIndex: index, Delay: stream.drawScale(10*time.Microsecond, 50*time.Millisecond),
				Action: drawElement(stream.random, chosen.faults...), Seed: stream.random.Uint64(),
			})
		}
	}
	return plan
}

// drawActions returns one of choices after each random gap, until end.
func drawActions(stream randomStream, choices []action, meanGap, end time.Duration) (planned []plannedAction) {
	for delay := stream.drawDuration(0, 2*meanGap); delay <= end && len(choices) > 0; delay += stream.drawDuration(0, 2*meanGap) {
		planned = append(planned, plannedAction{Delay: delay, Action: drawElement(stream.random, choices...), Seed: stream.random.Uint64()})
	}
	return planned
}

// runPlan injects the faults of plan, heals the cluster, and requires it to recover.
func (s *simulation) runPlan(plan *faultPlan) {
	s.plan = plan
	s.startCluster(*plan.Parameters)
	for _, planned := range plan.Actions {
		s.scheduleAction(planned)
	}
	s.runFor(s.faultsEndAt)
	s.healCluster()
	s.checkProgress()
}

func (s *simulation) scheduleAction(planned plannedAction) {
	s.schedule(planned.Delay, func() {
		if !s.isHealed {
			target := s.drawLog(deriveStream(planned.Seed, "log"))
			target.trace(nil, "action: %s", planned.Action.name)
			s.count("action: " + planned.Action.name)
			s.countFaultBetweenPhases(planned.Action)
			s.runWithStream(deriveStream(planned.Seed, "action"), func() { planned.Action.run(target) })
		}
	})
}

// onMilestone aims faults at the moments around a proposal or a commit, which
// faults at random times would seldom hit.
func (s *simulation) onMilestone() {
	if s.plan == nil || s.isHealed {
		return
	}
	for _, planned := range s.plan.MilestoneFaults {
		if planned.MilestoneIndex == s.milestoneCount {
			s.scheduleAction(planned)
		}
	}
	s.milestoneCount++
}

// MarshalText implements encoding.TextMarshaler.
func (a *action) MarshalText() ([]byte, error) { return []byte(a.name), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *action) UnmarshalText(name []byte) error {
	for _, known := range slices.Concat(
		faultActions, archiveFaultActions, operatorActions, windowActions, logActions, logFaultActions, siteFaultActions, siteActions,
		upgradeActions, fenceActions, laggingSiteActions, slowCopyActions,
	) {
		if known.name == string(name) {
			*a = known
			return nil
		}
	}
	return fmt.Errorf("no action is named %q", name)
}

// getFieldPointers gives encoding/json access to the unexported fields, by name.
func (p *parameters) getFieldPointers() map[string]any {
	pointers, value := map[string]any{}, reflect.ValueOf(p).Elem()
	for index := range value.NumField() {
		field := value.Type().Field(index)
		pointers[field.Name] = reflect.NewAt(field.Type, unsafe.Add(unsafe.Pointer(p), field.Offset)).Interface()
	}
	return pointers
}

// MarshalJSON implements json.Marshaler.
func (p *parameters) MarshalJSON() ([]byte, error) { return json.Marshal(p.getFieldPointers()) }

// UnmarshalJSON implements json.Unmarshaler. A field that is newer than the plan keeps its reference value.
func (p *parameters) UnmarshalJSON(data []byte) error {
	var stored map[string]json.RawMessage
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*p = newReferenceParameters()
	pointers := p.getFieldPointers()
	for name, encoded := range stored {
		if name == "hasSecondLog" { // Plans from before replicated logs have it.
			continue
		}
		if pointers[name] == nil {
			return fmt.Errorf("no parameter is named %q", name)
		}
		reflect.ValueOf(pointers[name]).Elem().SetZero() // The encoding omits empty members.
		if err := json.Unmarshal(encoded, pointers[name]); err != nil {
			return fmt.Errorf("parameter %s: %w", name, err)
		}
	}
	return nil
}
