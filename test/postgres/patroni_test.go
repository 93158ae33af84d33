package postgres

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/wait"
)

var (
	patroniRoundCount = flag.Int("patroni-rounds", 0, "make TestPostgresUnderPatroni inject every fault this many times, with three members")
	patroniSeed       = flag.Uint64("patroni-seed", 1, "seed for the order of those faults")
)

// patroniTemplate is the sample of docs/operating/postgres-failover.md, with short timeouts and this test's addresses.
// A leader demotes itself if one request to etcd takes half of retry_timeout, so that must exceed a stall of the host.
const patroniTemplate = `scope: test
name: $name
restapi: {listen: "$api", connect_address: "$apiProxy"}
etcd3: {host: "$etcd", use_proxies: true}
watchdog: {mode: "off"}
bootstrap:
  initdb: [data-checksums, no-sync, {wal-segsize: "1"}]
  dcs:
    ttl: 15
    loop_wait: 1
    retry_timeout: 7
    maximum_lag_on_failover: 1099511627776
    slots: {epochlog: {type: physical}}
    postgresql:
      use_pg_rewind: true
      parameters: {wal_keep_size: 256MB, wal_retrieve_retry_interval: 200ms}
postgresql:
  pre_promote: "$directory/epochlog postgres fence --context $directory/fence/context.toml --dsn 'host=127.0.0.1 port=$port user=replicator'"
  recovery_conf: {restore_command: "$restore"}
  listen: "127.0.0.1:$port"
  connect_address: "$peerProxy"
  data_dir: $directory/$name
  bin_dir: $binaries
  pgpass: $directory/$name.pgpass
  parameters: {unix_socket_directories: "", shared_buffers: 32MB}
  basebackup: {checkpoint: fast}
  pg_hba: ["host all,replication all 127.0.0.1/32 trust"]
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: unused}}
`

// patroniMember is one database host. Its server's process is its Patroni.
type patroniMember struct {
	*server
	name, apiAddress string
	// peerProxies carry its traffic with etcd and the other members, and logProxy that with the log's nodes.
	peerProxies []*proxy
	logProxy    *proxy
}

// patroniRun is a Patroni cluster whose WAL goes to the log's primary, and a load on all of its members.
type patroniRun struct {
	*fixture
	patroniPath  string
	etcdAddress  string
	members      []*patroniMember
	transactions *load
}

// TestPostgresUnderPatroni fails the database over under pgbench's transaction. Clients write to
// every member that accepts it, so also to an old primary. After each fault, the new primary must
// have every transaction whose COMMIT has returned, and at the end a restore from the log must.
func TestPostgresUnderPatroni(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for Patroni's leader lock to expire")
	}
	t.Parallel()
	r := startPatroniRun(t, 2+min(*patroniRoundCount, 1), newLocalTopology())
	faults := []struct {
		name   string
		inject func(leader *patroniMember) (repair func())
	}{
		{"switchover", r.switchOver}, {"partition with two primaries", r.splitPrimaries},
		{"host lost", r.loseHost}, {"host lost with the log's primary", r.loseHostAndLogPrimary},
		{"partition from the other members", r.isolateFromPeers}, {"server killed", r.killServer}, {"Patroni suspended", r.suspendPatroni},
	}
	order := []int{0, 1, 2}
	if *patroniRoundCount > 0 {
		order = nil
		for random := rand.New(rand.NewPCG(*patroniSeed, 0)); len(order) < *patroniRoundCount*len(faults); {
			order = append(order, random.Perm(len(faults))...)
		}
	}
	leader := r.awaitSteadyState()
	for _, index := range order {
		timeline, startedAt := leader.getTimeline(), time.Now()
		repair := faults[index].inject(leader)
		leader = r.awaitLeader(timeline + 1)
		pause := time.Since(startedAt)
		r.transactions.awaitProgress()
		expectCommits(leader.server, r.transactions.listCommits()...)
		repair()
		leader = r.awaitSteadyState()
		t.Logf("%s: %s took over after %.1f s, and has all %d commits", faults[index].name, leader.name, pause.Seconds(), r.transactions.getCommitCount())
		expectCommits(leader.server, r.transactions.listCommits()...)
		leader.awaitCondition(balancesAgree)
	}
	for _, member := range r.members {
		r.killHost(member)
	}
	committed := r.transactions.listCommits()
	require.NoError(t, os.WriteFile(r.getPath("backup", "postgresql.conf"), nil, 0o600)) // It names the first leader's files.
	restored := r.startRecovery("backup", "restored", "").awaitWritable()
	expectCommits(restored, committed...)
	restored.awaitCondition(balancesAgree)
}

func startPatroniRun(t *testing.T, memberCount int, topology *config.Topology) *patroniRun {
	patroniPath := testenv.FindProgram(t, "patroni")
	r := &patroniRun{fixture: newFixture(t, topology), patroniPath: patroniPath, transactions: &load{t: t}}
	r.issueBundle("writer", "fence")
	r.cluster.MustRun("", "postgres", "wrap", "--bin-dir", r.binaryDirectory, r.getPath("bin"))
	etcdAddress := r.startEtcd()

	var hosts []string
	for index := range memberCount {
		address, member := reserveAddress(t), &patroniMember{name: fmt.Sprint("db", index+1), apiAddress: reserveAddress(t)}
		_, port, _ := net.SplitHostPort(address)
		member.server = &server{installation: r.installation, dsn: "host=127.0.0.1 user=postgres sslmode=disable connect_timeout=5 port=" + port}
		member.peerProxies = []*proxy{startProxy(t, etcdAddress), startProxy(t, member.apiAddress), startProxy(t, address)}
		member.logProxy = startProxy(t, address)
		settings := strings.NewReplacer("$name", member.name, "$etcd", member.peerProxies[0].address, "$apiProxy", member.peerProxies[1].address,
			"$peerProxy", member.peerProxies[2].address, "$api", member.apiAddress, "$port", port, "$directory", r.directory,
			"$binaries", r.getPath("bin"), "$restore", r.formatRestoreCommand("")).Replace(patroniTemplate)
		require.NoError(t, os.WriteFile(r.getPath(member.name+".yml"), []byte(settings), 0o644))
		r.members, hosts = append(r.members, member), append(hosts, member.logProxy.address)
		r.startPatroni(member)
	}
	for _, member := range r.members {
		member.awaitCondition("count(*) = 1 FROM pg_roles WHERE rolname = 'replicator'")
		if member.getValue("SELECT pg_is_in_recovery()::text") == "false" {
			member.executeLocally("GRANT pg_read_all_stats TO replicator")
		}
	}
	r.cluster.MustRun("", "postgres", "attach", "--host", strings.Join(hosts, ","), "--user", "replicator", "--wait")
	leader := r.awaitLeader(1)
	leader.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	r.run("pgbench", "--initialize", "--quiet", leader.dsn)
	leader.takeBackup("backup")
	for _, member := range r.members {
		r.transactions.startReconnectingWorkers(member.dsn, 4)
	}
	return r
}

// reserveAddress returns a loopback address that no outgoing connection takes before the test ends.
func reserveAddress(t testing.TB) string {
	ports := portset.New()
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveFree()
	require.NoError(t, err)
	return address
}

// startEtcd sets and returns etcdAddress.
func (r *patroniRun) startEtcd() string {
	address, peer := reserveAddress(r.t), "http://"+reserveAddress(r.t)
	// A flush of etcd that exceeds retry_timeout would demote the leader. No fault restarts etcd.
	command := r.newProgram(testenv.FindProgram(r.t, "etcd"), "--unsafe-no-fsync", "--data-dir", "etcd",
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	startProcess(r.t, command, syscall.SIGKILL).awaitOutput("set the initial cluster version") // Patroni exits if it starts sooner.
	r.etcdAddress = address
	return address
}

func (s *server) getTimeline() uint32 {
	s.t.Helper()
	timeline, err := strconv.ParseUint(s.getValue("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"), 16, 32)
	require.NoError(s.t, err)
	return uint32(timeline)
}

// newProgram runs any program as PostgreSQL's user.
func (i *installation) newProgram(path string, arguments ...string) *exec.Cmd {
	command := i.newCommand("postgres", arguments...)
	command.Path, command.Args[0] = path, path
	return command
}

func (r *patroniRun) startPatroni(member *patroniMember) {
	member.process = startProcess(r.t, r.newProgram(r.patroniPath, member.name+".yml"), syscall.SIGKILL)
	r.t.Cleanup(func() { r.killHost(member) })
}

// rejoinMember restarts a former leader once the new one has published its role. Until then Patroni
// would skip pg_rewind, and a diverged server never finds its checkpoint in any WAL archive.
func (r *patroniRun) rejoinMember(member *patroniMember) {
	const heartbeat = "the leader with the lock"
	leader := r.awaitLeader(1)
	expected := strings.Count(leader.readLog(), heartbeat) + 1
	clustertest.WaitUntil(r.t, func() error {
		if strings.Count(leader.readLog(), heartbeat) < expected {
			return fmt.Errorf("the Patroni of %s has not finished a cycle as the leader", leader.name)
		}
		return nil
	})
	r.startPatroni(member)
}

// killServerOf stops the postmaster that member's Patroni started, without a checkpoint.
func (r *patroniRun) killServerOf(member *patroniMember) {
	_ = r.newCommand("pg_ctl", "stop", "--mode=immediate", "--pgdata", member.name).Run() // It may not be running.
}

func (r *patroniRun) killHost(member *patroniMember) {
	member.stop(syscall.SIGKILL)
	r.killServerOf(member)
}

// startReconnectingWorkers runs transfers whenever the server at dsn accepts them, until the test ends.
func (l *load) startReconnectingWorkers(dsn string, connectionCount int) {
	ctx := l.t.Context()
	for range connectionCount {
		l.workers.Go(func() {
			for wait.Sleep(ctx, 100*time.Millisecond) == nil {
				if conn, err := pgx.Connect(ctx, dsn+" target_session_attrs=primary"); err == nil {
					l.runTransfers(conn)
				}
			}
		})
	}
}

// awaitLeader returns the member from which the log streams minTimeline or a later one.
func (r *patroniRun) awaitLeader(minTimeline uint32) (leader *patroniMember) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, func() error {
		database := r.cluster.GetStatus().Database
		if !database.Attached || database.Timeline < minTimeline || database.Synchronous == nil || !*database.Synchronous {
			return fmt.Errorf("the database is %+v, expected a synchronous one on timeline %d", database, minTimeline)
		}
		leader = r.members[slices.IndexFunc(r.members, func(member *patroniMember) bool { return member.logProxy.address == database.Server })]
		return nil
	})
	return leader
}

// awaitSteadyState returns the leader once every other member streams from it, and commits return.
func (r *patroniRun) awaitSteadyState() (leader *patroniMember) {
	r.t.Helper()
	startLSN := r.awaitLeader(1).getValue("SELECT pg_current_wal_lsn()::text")
	clustertest.WaitUntil(r.t, func() error {
		leader = r.awaitLeader(1)
		for _, member := range r.members {
			// A slot that stayed on a former primary would retain WAL until the disk is full. From 3.2 on, Patroni advances it instead of dropping it.
			isReady, err := query[bool](member.server, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming') "+
				"AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'epochlog' AND restart_lsn <= '"+startLSN+"')")
			if member != leader && (err != nil || !isReady[0]) {
				return fmt.Errorf("%s does not stream from %s, or has the receiver's slot (error %w)", member.name, leader.name, err)
			}
		}
		return nil
	})
	r.transactions.awaitProgress()
	return leader
}

func (r *patroniRun) switchOver(leader *patroniMember) (repair func()) {
	body, err := json.Marshal(map[string]string{"leader": leader.name})
	require.NoError(r.t, err)
	// Patroni refuses until a replica has published its state.
	clustertest.WaitUntil(r.t, func() error {
		request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, "http://"+leader.apiAddress+"/switchover", strings.NewReader(string(body)))
		require.NoError(r.t, err)
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(r.t, err)
		if _ = response.Body.Close(); response.StatusCode == http.StatusPreconditionFailed {
			return fmt.Errorf("the switchover has status %d", response.StatusCode)
		}
		return nil
	})
	return func() {}
}

func blockProxies(proxies ...*proxy) (repair func()) {
	for _, link := range proxies {
		link.setBlocked(true)
	}
	return func() {
		for _, link := range proxies {
			link.setBlocked(false)
		}
	}
}

// isolateFromPeers leaves the leader its clients and the log. It commits what no replica has, until its Patroni demotes it.
func (r *patroniRun) isolateFromPeers(leader *patroniMember) (repair func()) {
	return blockProxies(leader.peerProxies...)
}

// splitPrimaries also freezes the leader's Patroni, so only the fence stops its commits.
func (r *patroniRun) splitPrimaries(leader *patroniMember) (repair func()) {
	unblock := r.freezePatroni(leader)
	return func() {
		leader.awaitCondition("NOT pg_is_in_recovery() AND " + hasWaitingCommit)
		r.killHost(leader)
		unblock()
		r.rejoinMember(leader)
	}
}

func (r *patroniRun) freezePatroni(leader *patroniMember) (unblock func()) {
	require.NoError(r.t, leader.command.Process.Signal(syscall.SIGSTOP))
	defer r.transactions.awaitProgress()
	return r.isolateFromPeers(leader)
}

// suspendPatroni resumes the frozen Patroni instead. Version 3.0.2 may then overwrite the leader
// key from its stale cache, which demotes the new primary. The log refuses the old one, so commits
// wait until the operator follows the runbook.
func (r *patroniRun) suspendPatroni(leader *patroniMember) (repair func()) {
	unblock := r.freezePatroni(leader)
	return func() {
		unblock()
		require.NoError(r.t, leader.command.Process.Signal(syscall.SIGCONT))
		isRefused := false
		r.cluster.AwaitStatus("the old primary is a standby, or the only primary", func(status *admin.Status) bool {
			isStandby, err := query[bool](leader.server, "SELECT pg_is_in_recovery()")
			isRefused = status.Database != nil && strings.Contains(status.Database.Detail, "does not descend")
			return isRefused || err == nil && isStandby[0]
		})
		if isRefused {
			r.t.Logf("%s took the leader lock back, and the log refused it", leader.name)
			r.killHost(leader)
			r.rejoinMember(leader)
		}
	}
}

// loseHost resets no connection, as after a power failure.
func (r *patroniRun) loseHost(leader *patroniMember) (repair func()) {
	unblock := blockProxies(append([]*proxy{leader.logProxy}, leader.peerProxies...)...)
	r.killHost(leader)
	return func() {
		unblock()
		r.rejoinMember(leader)
	}
}

func (r *patroniRun) loseHostAndLogPrimary(leader *patroniMember) (repair func()) {
	logPrimary := r.cluster.AwaitHealthy().Primary
	r.cluster.Must(r.cluster.Pause(logPrimary))
	restartHost := r.loseHost(leader)
	return func() {
		r.cluster.Must(r.cluster.Kill(logPrimary))
		r.cluster.Must(r.cluster.Start(logPrimary))
		restartHost()
	}
}

// killServer makes Patroni restart the server as a standby, and promote it.
func (r *patroniRun) killServer(leader *patroniMember) (repair func()) {
	r.killServerOf(leader)
	return func() {}
}
