package walsender

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxLag is the lag up to which a node is current, and the time without new
// records after which one that lags has stalled.
const maxLag = 2 * time.Second

var errNoSource = errors.New("no node of the log is reachable")

// rank orders the nodes to read from, best first. A node of the site is preferred
// even if it lags, since reading elsewhere would load the link that it waits for.
type rank int

const (
	rankLocal rank = iota
	rankLocalPrimary
	rankLocalLagging
	rankRemote
	rankRemotePrimary
	rankRemoteLagging
	// rankStalled is that of every node once the main site is lost.
	rankStalled
)

// source is a node from which WAL can be read.
type source struct {
	name        string
	rank        rank
	isLocal     bool
	savedOffset client.Offset
	// lastProgress is when savedOffset was last seen to grow.
	lastProgress time.Time
}

// view is what one status says of the sources. It is immutable.
type view struct {
	// status is nil until the cluster has answered.
	status  *admin.Status
	logKind topology.LogKind
	sources []source
	// replaced is closed when there is a newer view.
	replaced chan struct{}
}

// nodeFailures holds the time at which each node last failed one stream.
type nodeFailures map[string]time.Time

func buildView(status *admin.Status, site string, previous *view) *view {
	if primary := status.FindMember(status.Primary); site == "" && primary != nil {
		site = primary.Site
	}
	built := &view{logKind: status.Configuration.LogKind, replaced: make(chan struct{})}
	for index := range status.Members {
		member := &status.Members[index]
		savedOffset, isUsable := status.GetSavedOffsetOf(member)
		if !isUsable {
			continue
		}
		added := source{name: member.Name, isLocal: member.Site == site, savedOffset: savedOffset}
		if before, isKnown := previous.findSource(member.Name); isKnown && savedOffset > before.savedOffset {
			added.lastProgress = status.Time
		} else {
			added.lastProgress = before.lastProgress
		}
		added.rank = rankMember(member, added.isLocal, status.Time.Sub(added.lastProgress))
		built.sources = append(built.sources, added)
	}
	return built
}

func rankMember(member *admin.MemberStatus, isLocal bool, sinceProgress time.Duration) rank {
	base, isCurrent := rankRemote, member.LagSeconds != nil && *member.LagSeconds <= maxLag.Seconds()
	if isLocal {
		base = rankLocal
	}
	switch {
	case !member.Readable || !isCurrent && sinceProgress > maxLag:
		return rankStalled
	case !isCurrent:
		return base + rankLocalLagging
	case member.Role == topology.RolePrimary:
		return base + rankLocalPrimary
	default:
		return base
	}
}

func (v *view) findSource(name string) (source, bool) {
	index := slices.IndexFunc(v.sources, func(candidate source) bool { return candidate.name == name })
	if index < 0 {
		return source{}, false
	}
	return v.sources[index], true
}

// compareSources puts the better source first: among stalled ones, that with the most log.
func compareSources(a, b source) int {
	if a.rank != rankStalled || b.rank != rankStalled {
		return cmp.Compare(a.rank, b.rank)
	}
	if order := cmp.Compare(b.savedOffset, a.savedOffset); order != 0 || a.isLocal == b.isLocal {
		return order
	} else if a.isLocal {
		return -1
	}
	return 1
}

// listSources returns the sources, best first. Among equals, current comes first,
// and the others in a random order, which spreads replicas over a site's nodes.
func (v *view) listSources(current string) []source {
	sources := slices.Clone(v.sources)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	if index := slices.IndexFunc(sources, func(candidate source) bool { return candidate.name == current }); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	slices.SortStableFunc(sources, compareSources)
	return sources
}

// chooseSource returns the node from which a stream should read, or current and
// false if every source failed recently. A stream does not leave a node that
// serves it for one that lags, which may not have reached the stream's offset.
func (v *view) chooseSource(current string, failures nodeFailures) (string, bool) {
	hasFailed := func(name string) bool { return time.Since(failures[name]) < exclusionPeriod }
	own, isServing := v.findSource(current)
	isServing = isServing && own.rank != rankStalled && !hasFailed(current)
	for _, candidate := range v.listSources(current) {
		isBehind := candidate.rank == rankLocalLagging && candidate.name != current
		if !hasFailed(candidate.name) && (!isServing || !isBehind) {
			return candidate.name, true
		}
	}
	return current, false
}
