package main

import (
	"cmp"
	"context"
	"math"
	"slices"
)

const (
	// minGroupSize cores are visible to each job, if the machine has them. With fewer, nodes
	// would not busy-poll or reserve cores, and tests of that would be skipped. See journal/ci-runner.md.
	minGroupSize = 8
	// sharesPerCore lets tests that mostly wait reserve a part of a core.
	sharesPerCore = 4
)

// coreGroup is the CPU affinity of the jobs that have reserved a part of it.
type coreGroup struct {
	cores          []int
	freeShareCount int
}

func newPool(cores []int) (pool []*coreGroup) {
	groupCount := max(1, len(cores)/minGroupSize)
	for index := range groupCount {
		part := cores[index*len(cores)/groupCount : (index+1)*len(cores)/groupCount]
		pool = append(pool, &coreGroup{cores: part, freeShareCount: len(part) * sharesPerCore})
	}
	return pool
}

// countReservedShares returns how many of the group's shares next takes.
func (g *coreGroup) countReservedShares(next *job) int {
	return min(max(1, int(math.Ceil(next.coreDemand*sharesPerCore))), len(g.cores)*sharesPerCore)
}

// selectJob returns the first job that fits, or a nil group. The first one that does
// not fit blocks the emptiest group, so that later jobs cannot starve it.
func selectJob(jobs []*job, pool []*coreGroup) (int, *coreGroup) {
	groups := slices.SortedStableFunc(slices.Values(pool), func(a, b *coreGroup) int { return b.freeShareCount - a.freeShareCount })
	for index, next := range jobs {
		if len(groups) == 0 {
			break
		}
		if groups[0].countReservedShares(next) <= groups[0].freeShareCount {
			return index, groups[0]
		}
		if index == 0 {
			groups = groups[1:]
		}
	}
	return 0, nil
}

// runQueue calls run once for each job, longest first. While hasFreeSpace returns false, only one job runs at a time.
func runQueue(ctx context.Context, jobs []*job, pool []*coreGroup, hasFreeSpace func() bool, run func(*job, []int)) {
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.expectedDuration, a.expectedDuration), cmp.Compare(a.name, b.name))
	})
	releases := make(chan func())
	for runningCount := 0; runningCount > 0 || len(jobs) > 0 && ctx.Err() == nil; {
		index, group := selectJob(jobs, pool)
		if group == nil || runningCount > 0 && (ctx.Err() != nil || !hasFreeSpace()) {
			(<-releases)()
			runningCount--
			continue
		}
		next := jobs[index]
		jobs = slices.Delete(jobs, index, index+1)
		reservedCount := group.countReservedShares(next)
		group.freeShareCount -= reservedCount
		runningCount++
		go func() {
			run(next, group.cores)
			releases <- func() { group.freeShareCount += reservedCount }
		}()
	}
}
