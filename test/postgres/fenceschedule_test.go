package postgres

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/wait"
)

var (
	fenceSeeds      = flag.String("fence-seeds", "1", "comma-separated seeds of TestPostgresSeededFailovers")
	fenceRoundCount = flag.Int("fence-rounds", 2, "number of failovers for each of those seeds")
)

// commitTimeout is how long the schedule waits for a COMMIT. One that returns later counts too.
const commitTimeout = 300 * time.Millisecond

// linkedServer is a server that receivers reach only through link.
type linkedServer struct {
	*server
	name string
	link *proxy
}

// failoverRun is the state of one seed of TestPostgresSeededFailovers.
type failoverRun struct {
	*fixture
	random *rand.Rand
	// links are the listed hosts. The primary has the first.
	links            []*proxy
	primary, standby linkedServer
	serverCount      int
	// receiver is nil if the log is attached.
	receiver *process
	pool     *connectionPool

	isLogDown, isPinned bool
	// isUnseen is true if only the primary has evidence of a bypass. docs/concepts/limits.md says why no fence finds that after its loss.
	isUnseen bool
	// mustPass is true while the round has done nothing that justifies a refusal.
	mustPass bool
}

// TestPostgresSeededFailovers takes random actions, and then fences for a standby that has only the log's WAL. After exit status 0,
// that standby must have each COMMIT that has returned, or that the old primary still returns. The fence must pass if the actions
// were harmless, and after their correction.
func TestPostgresSeededFailovers(t *testing.T) {
	t.Parallel()
	for text := range strings.SplitSeq(*fenceSeeds, ",") {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r, refusalCount := startFailoverRun(t, seed), 0
			for range *fenceRoundCount {
				if !r.runRound() {
					refusalCount++
				}
			}
			t.Logf("%d commits survived %d failovers, of which %d needed a correction", len(r.pool.listCommitted()), *fenceRoundCount, refusalCount)
			r.awaitDatabase("on a timeline for each failover", func(database *admin.DatabaseStatus) bool { return int(database.Timeline) == 1+*fenceRoundCount })
		})
	}
}

func startFailoverRun(t *testing.T, seed uint64) *failoverRun {
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 1}})
	description.Policy.SyncStandbys = 1
	r := &failoverRun{fixture: newFixture(t, description), random: rand.New(rand.NewPCG(seed, 0)), pool: &connectionPool{t: t}, isPinned: true}
	t.Cleanup(r.pool.closeAll)
	r.initDatabase("server-0", smallSegments)
	r.writeFile("server-0/postgresql.conf", synchronousSetting+"\nwal_keep_size = 256MB\nwal_sender_timeout = 5s\nshared_buffers = 16MB\n")
	primary := r.startServer("server-0", synchronousSetting).awaitWritable()
	primary.executeLocally("CREATE TABLE commits (id bigint); CREATE ROLE application LOGIN SUPERUSER")
	r.links = []*proxy{startProxy(t, primary.getAddress()), startProxy(t, "127.0.0.1:0"), startProxy(t, "127.0.0.1:0")}
	r.primary = linkedServer{primary, "server-0", r.links[0]}
	if seed%2 == 0 {
		r.startExternalReceiver()
	} else {
		r.cluster.MustRun("", "postgres", "attach", "--host", r.joinLinks(), "--user", "postgres", "--sslmode", "disable")
	}
	return r
}

func (r *failoverRun) joinLinks() string {
	return r.links[0].address + "," + r.links[1].address + "," + r.links[2].address
}

func (r *failoverRun) startExternalReceiver() {
	r.receiver = r.startReceiver(&server{dsn: "postgres://postgres@" + r.joinLinks() + "?sslmode=disable"}, "--async-timeout", "1h")
}

// runRound ends with a failover, and reports whether its first fence passed.
func (r *failoverRun) runRound() (hasPassed bool) {
	r.awaitProtection()
	r.standby = r.startLinkedStandby(r.links[1])
	var spare linkedServer
	if r.random.IntN(4) == 0 {
		spare = r.startLinkedStandby(r.links[2])
	}
	r.mustPass = true
	r.openConnection()
	actions := failoverActions
	if r.random.IntN(5) == 0 {
		actions = slices.DeleteFunc(slices.Clone(actions), func(action failoverAction) bool { return !action.isHarmless })
	}
	for range 2 + r.random.IntN(6) {
		action := actions[r.random.IntN(len(actions))]
		r.t.Log(action.name)
		r.mustPass = r.mustPass && action.isHarmless
		action.run(r)
		r.pool.commitOnEach()
	}
	if hasPassed = r.losePrimaryAndFence(); !hasPassed {
		r.correctEverything()
		r.losePrimaryAndFence()
	}
	r.promoteStandby(spare)
	return hasPassed
}

func (r *failoverRun) startLinkedStandby(link *proxy) linkedServer {
	r.serverCount++
	name := fmt.Sprint("server-", r.serverCount)
	r.primary.takeBackup(name, "--wal-method=stream")
	r.writeFile(name+"/standby.signal", "")
	standby := r.restartStandby(name, "")
	standby.awaitCondition("pg_is_in_recovery()")
	link.target.Store(new(standby.getAddress()))
	link.setBlocked(false)
	return linkedServer{standby, name, link}
}

// awaitProtection returns once the log has stored a check without an exception.
func (r *failoverRun) awaitProtection() {
	r.primary.execute("INSERT INTO commits VALUES (0)")
	r.awaitDatabase("protected", func(database *admin.DatabaseStatus) bool {
		return isSynchronous(database) && database.UnpinnedReason == "" && database.Server == r.primary.link.address
	})
	r.primary.execute("INSERT INTO commits VALUES (0)")
	r.isUnseen = false
}

// losePrimaryAndFence reports whether the fence has passed.
func (r *failoverRun) losePrimaryAndFence() bool {
	loss := []string{"none", "partition", "crash", "shutdown"}[r.random.IntN(4)]
	if r.isUnseen && (loss != "none" || r.primary.link.isBlocked.Load()) {
		r.awaitSavedWAL()
	}
	switch r.t.Log("loss of the primary:", loss); loss {
	case "partition":
		r.primary.link.setBlocked(true)
		r.changeFileSettings("")
		r.pool.commitOnEach()
	case "crash":
		r.primary.stop(syscall.SIGQUIT)
	case "shutdown":
		r.primary.stop(syscall.SIGINT)
	}
	r.startLog()
	return r.runFence(r.standby)
}

func (r *failoverRun) runFence(candidate linkedServer) (hasPassed bool) {
	timeout := "10s"
	if r.mustPass {
		timeout = "80s"
	}
	result := r.cluster.Run("", "postgres", "fence", "--dsn", candidate.dsn, "--timeout", timeout)
	r.t.Logf("the fence for %s gave %v", candidate.name, result)
	if result.Status != 0 && r.mustPass {
		r.t.Fatal("the fence failed, expected exit status 0")
	}
	return result.Status == 0
}

// correctEverything does what an operator would after a refusal.
func (r *failoverRun) correctEverything() {
	r.t.Log("correction")
	r.primary.link.setBlocked(false)
	r.cluster.MustRunWhenReachable("postgres", "fence", "--lift")
	if r.primary.hasExited() || !r.isPinned {
		r.restartPrimary(synchronousSetting)
	}
	r.changeFileSettings("epochlog")
	r.primary.executeLocally("ALTER ROLE application RESET ALL; ALTER DATABASE template1 RESET ALL")
	r.pool.closeAll()
	r.awaitProtection()
	// A standby that has replayed a default keeps no connection with it here, but it must have replayed the correction.
	r.standby.awaitCondition("count(*) = 0 FROM pg_db_role_setting")
	r.mustPass = true
	r.openConnection()
}

// promoteStandby lets the old primary try to commit, and then checks the promoted server. If there is a spare,
// the standby is promoted while no receiver reaches it, and a second failover replaces it.
func (r *failoverRun) promoteStandby(spare linkedServer) {
	replaced := []linkedServer{r.primary}
	if spare.server != nil {
		r.standby.link.setBlocked(true)
		r.run("pg_ctl", "promote", "--pgdata", r.standby.name)
		r.pool.openConnection(r.standby.server)
		r.pool.commitOnEach()
		r.mustPass = true
		r.runFence(spare)
		replaced, r.standby = append(replaced, r.standby), spare
	}
	for _, old := range replaced {
		if old.link.setBlocked(false); !old.hasExited() {
			old.execute("ALTER SYSTEM SET synchronous_standby_names = ''", "SELECT pg_reload_conf()")
			r.pool.openConnection(old.server)
		}
	}
	for range 4 {
		r.pool.commitOnEach()
	}
	r.run("pg_ctl", "promote", "--pgdata", r.standby.name)
	r.standby.execute("INSERT INTO commits VALUES (0)")
	r.pool.commitOnEach()
	for _, old := range replaced {
		old.stop(syscall.SIGQUIT)
		old.link.refuseConnections()
		require.NoError(r.t, os.RemoveAll(r.getPath(old.name)))
	}
	r.pool.closeAll()
	expectCommits(r.standby.server, r.pool.listCommitted()...)
	index := slices.Index(r.links, r.standby.link)
	r.links[0], r.links[index] = r.links[index], r.links[0]
	r.primary, r.isPinned = r.standby, true
}

// connectionPool holds an application's connections, each of which keeps the settings of its login.
type connectionPool struct {
	t       testing.TB
	workers sync.WaitGroup
	cancels []context.CancelFunc
	// requests has a channel for each connection, which takes a channel to close after one COMMIT.
	requests []chan chan struct{}

	mutex     sync.Mutex
	lastID    int64
	committed []int64
}

func (p *connectionPool) openConnection(target *server) {
	ctx, cancel := context.WithCancel(p.t.Context())
	conn, err := pgx.Connect(ctx, target.dsn+" user=application")
	require.NoError(p.t, err)
	// pgx would cancel the wait, after which a COMMIT returns unsaved.
	context.AfterFunc(ctx, func() { conn.PgConn().Conn().Close() })
	requests := make(chan chan struct{}, 1)
	p.cancels, p.requests = append(p.cancels, cancel), append(p.requests, requests)
	p.workers.Go(func() {
		for done := range requests {
			p.mutex.Lock()
			p.lastID++
			id := p.lastID
			p.mutex.Unlock()
			if _, err := conn.Exec(context.WithoutCancel(ctx), fmt.Sprintf("INSERT INTO commits VALUES (%d)", id)); err == nil {
				p.mutex.Lock()
				p.committed = append(p.committed, id)
				p.mutex.Unlock()
			}
			close(done)
		}
	})
}

// commitOnEach waits for at most commitTimeout.
func (p *connectionPool) commitOnEach() {
	ctx, cancel := context.WithTimeout(p.t.Context(), commitTimeout)
	defer cancel()
	var pending []chan struct{}
	for _, requests := range p.requests {
		done := make(chan struct{})
		select {
		case requests <- done:
			pending = append(pending, done)
		default:
		}
	}
	for _, done := range pending {
		wait.Receive(ctx, done)
	}
}

func (p *connectionPool) closeAll() {
	for index, cancel := range p.cancels {
		cancel()
		close(p.requests[index])
	}
	p.cancels, p.requests = nil, nil
	p.workers.Wait()
}

func (p *connectionPool) listCommitted() []int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.committed)
}
