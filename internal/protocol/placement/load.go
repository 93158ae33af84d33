// Package placement decides which nodes have the replicas of each log, and the next change that moves a log there.
// It does no I/O, and its results depend only on its arguments. See journal/placement.md.
//
// Every decision follows from the committed records, so whoever leads the witnesses can continue a move.
// A move adds a joining member and, once that is active, removes another. Only the log's primary completes a removal,
// under the guard for last copies.
package placement

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// minBytesPerWeight keeps one small log among empty ones from weighing as much as all of those.
const minBytesPerWeight = 1 << 30

// Host is the running process of a reachable node.
type Host struct {
	Boot ids.BootID
	Disk ids.DiskID
	// IsDraining is true if it should get no new replica or role. It still leads and supplies its logs.
	IsDraining bool
}

// Hosts has the nodes that are reachable, by name.
type Hosts map[string]Host

// isReachable is false for a node that is draining.
func (h Hosts) isReachable(name string) bool { return h.isRunning(name) && !h[name].IsDraining }

func (h Hosts) isRunning(name string) bool {
	_, isFound := h[name]
	return isFound
}

// Load is what each node will carry once the moves in progress have ended. An update costs as much as the log has replicas.
type Load struct {
	logs  map[ids.LogID]logLoad
	nodes map[string]*nodeLoad
	total nodeLoad
}

// logLoad is what one log adds to the Load. Its nodes start with the primary and its synchronous standbys.
type logLoad struct {
	nodes          []string
	commitSetCount int
	bytes          int64
}

type nodeLoad struct {
	replicaCount, primaryCount, commitSetCount int
	bytes                                      int64
	// successorCounts has, for each other node, the logs of this primary that fail over to it.
	successorCounts map[string]int
}

// NewLoad returns the load of logs, whose sizes are unknown.
func NewLoad(logs ...*topology.Configuration) *Load {
	load := &Load{logs: map[ids.LogID]logLoad{}, nodes: map[string]*nodeLoad{}}
	for _, configuration := range logs {
		load.SetLog(configuration)
	}
	return load
}

// SetLog replaces what the log of configuration adds to the load, and keeps its size.
func (l *Load) SetLog(configuration *topology.Configuration) {
	if configuration.IsDeleted {
		l.RemoveLog(configuration.Log)
		return
	}
	next := logLoad{bytes: l.logs[configuration.Log].bytes}
	if target := configuration.FindMember(configuration.SwitchoverTarget); target != nil {
		next.nodes = append(next.nodes, target.Name)
	}
	for _, member := range configuration.ListMembersInOrder() {
		if member.ID != configuration.SwitchoverTarget && !member.Retiring && !isReplaced(configuration, member.Name) {
			next.nodes = append(next.nodes, member.Name)
		}
	}
	next.commitSetCount = len(configuration.CommitSet)
	l.replaceLog(configuration.Log, next)
}

// SetBytes records the size of one replica of a log that the load has.
func (l *Load) SetBytes(log ids.LogID, bytes int64) {
	if next, isFound := l.logs[log]; isFound && next.bytes != bytes {
		next.bytes = bytes
		l.replaceLog(log, next)
	}
}

// RemoveLog takes a log out of the load, such as one that Place placed and that was not created.
func (l *Load) RemoveLog(log ids.LogID) {
	l.addLog(l.logs[log], -1)
	delete(l.logs, log)
}

func (l *Load) replaceLog(log ids.LogID, next logLoad) {
	l.addLog(l.logs[log], -1)
	l.addLog(next, 1)
	l.logs[log] = next
}

// addLog adds log to the counts if sign is 1, and subtracts it if sign is -1.
func (l *Load) addLog(log logLoad, sign int) {
	for index, name := range log.nodes {
		node := l.getNode(name)
		node.replicaCount += sign
		node.bytes += int64(sign) * log.bytes
		if index < log.commitSetCount {
			node.commitSetCount += sign
		}
		if index == 0 {
			node.primaryCount += sign
		} else if index == 1 && log.commitSetCount > 1 {
			l.getNode(log.nodes[0]).successorCounts[name] += sign
		}
	}
	l.total.replicaCount += sign * len(log.nodes)
	l.total.bytes += int64(sign*len(log.nodes)) * log.bytes
}

func (l *Load) getNode(name string) *nodeLoad {
	if l.nodes[name] == nil {
		l.nodes[name] = &nodeLoad{successorCounts: map[string]int{}}
	}
	return l.nodes[name]
}

// computeWeight adds count and bytes, in units of the mean replica, so that both weigh the same once the logs are large.
func (l *Load) computeWeight(count int, bytes int64) float64 {
	return float64(count) + float64(bytes)/max(minBytesPerWeight, float64(l.total.bytes)/float64(max(1, l.total.replicaCount)))
}

func (l *Load) getWeight(name string) float64 {
	node := l.getNode(name)
	return l.computeWeight(node.replicaCount, node.bytes)
}

// isReplaced reports whether another member was added in order to take over from the member name.
func isReplaced(configuration *topology.Configuration, name string) bool {
	return slices.ContainsFunc(configuration.Members, func(member topology.Member) bool { return member.Replaces == name && !member.Retiring })
}
