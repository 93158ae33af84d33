package witness

import (
	"container/heap"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var logEvents = flag.Bool("log-events", false, "print the witnesses' logs in simulated time")

const (
	testCluster   = ids.ClusterID("cluster")
	testDirectory = "/data"
)

var (
	testStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	// The sites lie on a line, so these give round trips of 10, 40 and 50 ms.
	siteOffsets = map[string]time.Duration{"east": -5 * time.Millisecond, "west": 20 * time.Millisecond}
)

// host is a simulated process: a real witness Core, or a stub of a data node.
type host struct {
	wire.Endpoint
	site string
	// running is false after a kill, when the host refuses connections.
	running bool
	// A frozen host queues what it receives.
	frozen  bool
	backlog []func()
	// inbox holds the messages that a witness has yet to take together, during message faults.
	inbox []*delivery
	// inboundDelay postpones what other witnesses send to this one.
	inboundDelay time.Duration
	// flushEnd is when its latest flush ends, before which nothing that it sends leaves.
	flushEnd time.Time

	disk *vfs.Memory
	core *Core
	node *stubNode
}

// cluster runs hosts over a seeded network and clock. It checks after every
// event that no epoch has two configurations.
type cluster struct {
	t      testing.TB
	random *rand.Rand
	now    time.Time
	events eventQueue
	hosts  map[string]*host
	// names, witnesses and nodes keep the hosts in a fixed order.
	names, witnesses, nodes []string
	genesis                 *topology.View
	bootCount               int
	// blocked holds the [from, to] pairs whose messages are dropped.
	blocked          map[[2]string]bool
	faultProbability float64
	// recordDelay is added to each record that a data node sends, so that its reports overtake it.
	recordDelay time.Duration
	// committed is the first configuration that anyone saw for each epoch.
	committed map[ids.Epoch]*topology.View
	newest    *topology.View
	checked   map[*topology.View]bool
	// expectsLostEpochs is true once a test has gone beyond the fault model.
	expectsLostEpochs bool
	messageCount      int
	messageBytes      int
}

// newCluster bootstraps and starts three data nodes in site main, one in east,
// one in west, and one witness for each of witnessSites.
func newCluster(t testing.TB, seed uint64, witnessSites ...string) *cluster {
	t.Helper()
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: testStart, hosts: map[string]*host{}, blocked: map[[2]string]bool{},
		committed: map[ids.Epoch]*topology.View{}, checked: map[*topology.View]bool{},
	}
	var members []topology.Member
	for _, name := range []string{"main-1", "main-2", "main-3", "east-1", "west-1"} {
		added := c.addHost(name, name[:4], false)
		members = append(members, topology.Member{Name: name, Site: added.site, Address: added.Address, SyncEligible: true})
	}
	var witnesses []topology.Witness
	for index, site := range witnessSites {
		added := c.addHost(fmt.Sprintf("w%d", index+1), site, true)
		witnesses = append(witnesses, topology.Witness{Name: added.Name, Site: site, Address: added.Address})
	}
	var err error
	c.genesis, err = topology.NewGenesis(testCluster, members, witnesses, topology.NewPolicy(topology.HistoryWindow{UntilTrim: true}))
	require.NoError(t, err)
	c.newest = c.genesis
	for _, name := range c.witnesses {
		require.NoError(t, Bootstrap(c.hosts[name].disk, testDirectory, c.genesis, name))
	}
	for _, name := range c.names {
		c.startHost(name)
	}
	return c
}

// newHealthyCluster returns five witnesses in three sites, with a full commit set.
func newHealthyCluster(t testing.TB, seed uint64) *cluster {
	t.Helper()
	c := newCluster(t, seed, "main", "main", "east", "east", "west")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.runFor(2 * time.Second)
	return c
}

func (c *cluster) addHost(name, site string, isWitness bool) *host {
	added := &host{Endpoint: wire.Endpoint{Name: name, Address: name + ":7400"}, site: site}
	c.hosts[name], c.names = added, append(c.names, name)
	if isWitness {
		added.disk, c.witnesses = vfs.NewMemory(c.random.Uint64()), append(c.witnesses, name)
	} else {
		added.node, c.nodes = &stubNode{cluster: c, host: added}, append(c.nodes, name)
	}
	c.schedule(time.Duration(c.random.Int64N(int64(TickInterval))), func() { c.tickHost(added) })
	return added
}

func (c *cluster) tickHost(ticked *host) {
	c.schedule(TickInterval, func() { c.tickHost(ticked) })
	switch {
	case !ticked.running || ticked.frozen:
	case ticked.node != nil:
		ticked.node.tick()
	default:
		c.checkWitness(ticked, ticked.core.Tick(c.now))
	}
}

func (c *cluster) startHost(name string) {
	started := c.hosts[name]
	if started.running {
		return
	}
	c.bootCount++
	boot := ids.BootID(fmt.Sprintf("boot-%d", c.bootCount))
	if started.running = true; started.node != nil {
		started.node.restart(boot)
		return
	}
	options := CoreOptions{
		FS: started.disk, Directory: testDirectory, Cluster: testCluster, Self: started.Endpoint, Boot: boot,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: c.newLogger(name), KeySeed: sha256.Sum256([]byte(boot)),
		Send: func(to wire.Endpoint, control *wire.Control) { c.sendControl(started, to, control) },
	}
	for _, seed := range c.witnesses {
		options.Seeds = append(options.Seeds, c.hosts[seed].Endpoint)
	}
	var err error
	started.core, err = NewCore(options, c.now)
	c.checkWitness(started, err)
}

func (c *cluster) newLogger(name string) *slog.Logger {
	if !*logEvents {
		return nil
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(c.now.Sub(testStart))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("witness", name)
}

// killHost also drops the writes that a witness had not flushed.
func (c *cluster) killHost(name string) {
	killed := c.hosts[name]
	killed.running, killed.frozen, killed.backlog, killed.inbox = false, false, nil, nil
	if killed.disk != nil {
		killed.disk.Crash()
	}
}

func (c *cluster) resumeHost(name string) {
	resumed := c.hosts[name]
	resumed.frozen = false
	if resumed.running && resumed.core != nil {
		c.checkWitness(resumed, resumed.core.Tick(c.now)) // The worst order: the timer fires first.
	}
	for _, deliver := range resumed.backlog {
		c.schedule(0, deliver)
	}
	resumed.backlog = nil
}

// delayFlushes freezes a witness for delay at each flush.
func (c *cluster) delayFlushes(name string, delay time.Duration) {
	delayed := c.hosts[name]
	delayed.disk.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync && !delayed.frozen {
			delayed.frozen, delayed.flushEnd = true, c.now.Add(delay)
			c.schedule(delay, func() { c.resumeHost(name) })
		}
		return nil
	})
}

func (c *cluster) blockLinks(left, right []string) {
	for _, from := range left {
		for _, to := range right {
			c.blocked[[2]string{from, to}], c.blocked[[2]string{to, from}] = true, true
		}
	}
}

func (c *cluster) sendControl(from *host, endpoint wire.Endpoint, control *wire.Control) {
	c.messageCount++
	to := c.hosts[endpoint.Name]
	if to == nil || c.blocked[[2]string{from.Name, to.Name}] || c.random.Float64() < c.faultProbability {
		return
	}
	latency := (siteOffsets[from.site] - siteOffsets[to.site]).Abs() + 100*time.Microsecond + max(0, from.flushEnd.Sub(c.now))
	if from.core != nil {
		latency += to.inboundDelay
	} else if control.Announce != nil {
		latency += c.recordDelay
	}
	encoded, sender := encodeJSON(control), from.core
	c.messageBytes += len(encoded)
	deliver := func() {
		if to.running {
			c.deliverControl(from, to, encoded)
		} else if sender != nil {
			dialedAt := c.now
			c.schedule(latency, func() { c.deliverRefusal(from, sender, endpoint, dialedAt) })
		}
	}
	if c.random.Float64() < c.faultProbability {
		c.schedule(time.Duration(c.random.Int64N(int64(3*time.Second))), deliver)
	}
	c.schedule(latency, deliver)
}

func (c *cluster) deliverRefusal(to *host, dialer *Core, endpoint wire.Endpoint, dialedAt time.Time) {
	if to.running && !to.frozen && to.core == dialer {
		c.checkWitness(to, to.core.HandleRefused(c.now, endpoint, dialedAt))
	}
}

func (c *cluster) deliverControl(from, to *host, encoded []byte) {
	if to.frozen {
		to.backlog = append(to.backlog, func() { c.deliverControl(from, to, encoded) })
		return
	}
	var control wire.Control
	require.NoError(c.t, json.Unmarshal(encoded, &control))
	switch sender := (wire.Peer{Endpoint: from.Endpoint, IsWitness: from.core != nil}); {
	case !to.running:
	case to.node != nil:
		to.node.handleControl(from.Endpoint, &control)
	case c.faultProbability == 0:
		c.checkWitness(to, to.core.Step(c.now, sender, &control))
	default:
		if to.inbox = append(to.inbox, decodeDelivery(sender, &control)); len(to.inbox) == 1 {
			c.schedule(5*time.Millisecond, func() { c.drainInbox(to) })
		}
	}
}

func (c *cluster) drainInbox(witness *host) {
	if witness.frozen {
		witness.backlog = append(witness.backlog, func() { c.drainInbox(witness) })
	} else if deliveries := witness.inbox; len(deliveries) > 0 {
		witness.inbox = nil
		c.checkWitness(witness, witness.core.stepAll(c.now, deliveries...))
	}
}

func (c *cluster) checkWitness(witness *host, err error) {
	if err != nil {
		c.t.Fatalf("%s failed: %v", witness.Name, err)
	}
	current := witness.core.GetConfiguration()
	if current == nil || c.checked[current] {
		return
	}
	c.checked[current] = true
	first := c.committed[current.Epoch]
	if first == nil {
		c.committed[current.Epoch] = current
	} else if expected, actual := string(encodeJSON(first)), string(encodeJSON(current)); expected != actual && !c.expectsLostEpochs {
		c.t.Fatalf("at %v, epoch %d has two configurations:\n%s\n%s", c.now.Sub(testStart), current.Epoch, expected, actual)
	}
	if current.Epoch > c.newest.Epoch {
		c.newest = current
	}
}

// findLeader returns the name of a running witness that leads, or "".
func (c *cluster) findLeader() string {
	for _, name := range c.witnesses {
		if witness := c.hosts[name]; witness.running && !witness.frozen && witness.core.isLeader() {
			return name
		}
	}
	return ""
}

// isHealthy reports whether the whole commit set runs, and every witness votes
// and knows the newest epoch.
func (c *cluster) isHealthy() bool {
	for _, process := range c.newest.CommitSet {
		if member := c.hosts[c.newest.FindMember(process.Member).Name]; !member.running || member.node.report.Process != process {
			return false
		}
	}
	for _, witness := range c.newest.Witnesses {
		running := c.hosts[witness.Name]
		if !running.running || witness.Learner || running.core.findLeader() == nil || running.core.GetConfiguration().Epoch != c.newest.Epoch {
			return false
		}
	}
	return true
}

// submitRequest blocks, in simulated time, until the witness answers.
func (c *cluster) submitRequest(name string, request Request) (result Result, err error) {
	isDone := false
	c.startRequest(name, request, func(actual Result, actualError error) { result, err, isDone = actual, actualError, true })
	c.waitUntil("the request finishes", submitTimeout+time.Second, func() bool { return isDone })
	return result, err
}

func (c *cluster) startRequest(name string, request Request, done func(Result, error)) {
	_, err := c.hosts[name].core.Submit(c.now, request, done)
	c.checkWitness(c.hosts[name], err)
}

func (c *cluster) runFor(duration time.Duration) {
	isDue := false
	c.schedule(duration, func() { isDue = true })
	c.waitUntil("the time has passed", duration, func() bool { return isDue })
}

// waitUntil returns the simulated time that passed.
func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !condition() {
		next := heap.Pop(&c.events).(event)
		if c.now = next.due; c.now.Sub(start) > timeout {
			c.t.Fatalf("timed out after %v waiting until %s:\n%s", timeout, description, c.formatStatus())
		}
		next.run()
	}
	return c.now.Sub(start)
}

func (c *cluster) formatStatus() string {
	text := fmt.Sprintf("epoch %d, term %d, commit set %v\n", c.newest.Epoch, c.newest.Term, c.newest.ListCommitSetNames())
	for _, name := range c.witnesses {
		if !c.hosts[name].running {
			continue
		}
		status := c.hosts[name].core.GetStatus()
		text += fmt.Sprintf("%s: %s, epoch %d", name, status.State, status.Epoch)
		for _, detail := range []string{status.WaitingFor, status.Command} {
			if detail != "" {
				text += "\n    " + detail
			}
		}
		text += "\n"
	}
	return text
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.events.pushCount++
	heap.Push(&c.events, event{due: c.now.Add(delay), order: c.events.pushCount, run: run})
}

type event struct {
	due   time.Time
	order int
	run   func()
}

type eventQueue struct {
	events    []event
	pushCount int
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(item any) { q.events = append(q.events, item.(event)) }

func (q *eventQueue) Less(i, j int) bool {
	left, right := q.events[i], q.events[j]
	return left.due.Before(right.due) || left.due.Equal(right.due) && left.order < right.order
}

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}
