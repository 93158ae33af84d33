package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const otherOverrideRisk = "the records that %s saved after a separate override are lost"

// RestoreSource names the data node from which witnesses with empty disks take the
// configuration, and the epoch that the operator confirmed.
type RestoreSource struct {
	Node  wire.Endpoint `json:"node"`
	Epoch ids.Epoch     `json:"epoch"`
}

// FetchConfiguration returns the configuration of source, or a *topology.RefusalError.
func (c *Client) FetchConfiguration(ctx context.Context, source RestoreSource) (*topology.View, error) {
	if err := topology.ValidateAddress(source.Node.Address); err != nil {
		return nil, topology.Refuse("%v", err)
	}
	var process ProcessStatus
	if err := c.callEndpoint(ctx, requestTimeout/2, source.Node.Address, PathProcess, nil, &process); err != nil {
		return nil, topology.Refuse("cannot read the configuration of %.80q at %s: %v", source.Node.Name, source.Node.Address, err)
	}
	if process.Name != source.Node.Name || process.Configuration == nil || process.Configuration.Epoch != source.Epoch {
		return nil, topology.Refuse("the process at %s is not %.80q with epoch %d; repeat the command", source.Node.Address, source.Node.Name, source.Epoch)
	}
	return process.Configuration, nil
}

// AreWitnessDisksEmpty reports whether some witnesses answer, and none has a configuration.
func AreWitnessDisksEmpty(status *Status) bool {
	reachable := listReachableWitnesses(status)
	return status.LogID == ids.DefaultLog && len(reachable) > 0 && *reachable[0].Epoch == 0
}

// findRestoreSource returns a reachable member that has the newest epoch, or nil.
func findRestoreSource(status *Status) *RestoreSource {
	index := slices.IndexFunc(status.Members, func(member MemberStatus) bool { return member.node != nil && member.node.Report.Epoch == status.Epoch })
	if index < 0 {
		return nil
	}
	return &RestoreSource{Node: wire.Endpoint{Name: status.Members[index].Name, Address: status.Members[index].Address}, Epoch: status.Epoch}
}

// planRestore describes the recovery of empty witnesses from a data node. No later epoch has
// saved a record unless a member of the commit set knows it, so all of them must answer.
func planRestore(status *Status, allowsDataLoss bool) (*Outcome, error) {
	var missing, missingInCommitSet []string
	for _, member := range status.Members {
		if member.node == nil || member.node.Report.Epoch == 0 {
			if missing = append(missing, member.Name); status.Configuration.IsInCommitSet(member.ID) {
				missingInCommitSet = append(missingInCommitSet, member.Name)
			}
		}
	}
	source, reachableCount := findRestoreSource(status), len(listReachableWitnesses(status))
	diverged := listMembersOfOtherOverrides(status, status.Configuration)
	switch {
	case source == nil:
		return nil, fmt.Errorf("the witnesses' disks are empty, and no reachable member has epoch %d, the newest known one", status.Epoch)
	case reachableCount < status.Configuration.GetMajority():
		return nil, fmt.Errorf("the witnesses' disks are empty, and only %d of the %d that are needed run; start the others under their old names and addresses",
			reachableCount, status.Configuration.GetMajority())
	case len(diverged) > 0 && !allowsDataLoss:
		return nil, fmt.Errorf("the witnesses' disks are empty, and %s followed another override than %s; stop the nodes whose records may be lost, or run 'epochlog failover --allow-data-loss'",
			formatNames(diverged), source.Node.Name)
	case len(missingInCommitSet) > 0 && !allowsDataLoss:
		return nil, fmt.Errorf("the witnesses' disks are empty, and an epoch after %d may be known only to %s; start or reconnect that, or run 'epochlog failover --allow-data-loss'",
			status.Epoch, formatNames(missingInCommitSet))
	}
	outcome := &Outcome{
		PreviousEpoch: status.Epoch, Epoch: status.Epoch,
		Summary: fmt.Sprintf("restore the witnesses from epoch %d on %s", source.Epoch, source.Node.Name),
		Risks:   []string{"the history of changes is lost, and so is any later epoch that no reachable data node knows"},
	}
	if len(missing) > 0 {
		outcome.Notes = []string{"no configuration is reported by " + formatNames(missing)}
	}
	if len(missingInCommitSet) > 0 {
		outcome.Risks = append(outcome.Risks, fmt.Sprintf("if %s saved records in a later epoch, they are lost", formatNames(missingInCommitSet)))
	}
	if len(diverged) > 0 {
		outcome.Risks = append(outcome.Risks, fmt.Sprintf(otherOverrideRisk, formatNames(diverged)))
	}
	return outcome, nil
}

// listMembersOfOtherOverrides returns the reachable members whose forced term configuration does not include.
func listMembersOfOtherOverrides(status *Status, configuration *topology.View) (names []string) {
	for _, member := range status.Members {
		if member.node != nil && !configuration.IncludesForcedTerm(member.node.Report.ForcedTerm) {
			names = append(names, member.Name)
		}
	}
	return names
}
