"""The production `EtcdMember` on a model of etcd's membership and of its Raft leader."""

from types import SimpleNamespace

from plas.deploy.member.etcd import QUORUM_TIMEOUT_S, EtcdMember, get_peer_url
from plas.deploy.member.patroni import LEADER_KEY
from plas.deploy.member.processes import MemberError
from plas.deploy.member.status import EtcdStatus


class RaftCluster:
    """One bootstrap of etcd: a linearizable register for the members that reach its leader."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.identities = {name: next(cluster.numbers) for name in "abc"}
        self.started_identities = set()
        self.raft_leader = None
        self.leader_key, self.revision = None, 0
        self.other_keys = {}

    def list_voters(self):
        members = self._cluster.members.values()
        return [m for m in members if m.task and m.etcd.identity in self.identities.values()]

    def find_raft_leader(self):
        """With pre-vote, a leader stays as long as it reaches a majority."""
        voters = self.list_voters()
        leaders = [
            voter
            for voter in voters
            if 2 * sum(v is voter or voter.can_reach(v, "etcd") for v in voters)
            > len(self.identities)
        ]
        if self.raft_leader not in leaders:
            self.raft_leader = self._cluster.rng.choice(leaders) if leaders else None
        return self.raft_leader


class SimulatedEtcd(EtcdMember):
    """Also serves as its own `EtcdClient`."""

    def __init__(self, member, context):
        self._member, self._cluster = member, member.cluster
        self._context, self._peers, self._client = context, member.peers, self
        self._quorum_timeout_s = QUORUM_TIMEOUT_S
        self.is_beside_primary = False
        self._end_session()

    async def run_session(self):
        try:
            await self._wait_for_admission()
            await self._cluster.sleep_randomly()
            self._start_server()
            self.status.is_running = True
            while True:
                self._process = SimpleNamespace(poll=self._get_exit_code, returncode=0)
                identity = self.identity
                await self._watch_quorum(self._process)
                await self._wait_for_resumption()
                self.identity = identity
        finally:
            self._end_session()

    def crash(self):
        """The process exits, and stays in the member list."""
        self.identity, self._process.returncode = None, 1

    async def read_key(self, _key):
        return await self._execute(lambda: (self.raft.leader_key, self.raft.revision))

    async def confirm_value(self, _key, value):
        return await self._execute(lambda: self.raft.leader_key == value)

    async def pop_key(self, key):
        self._check_quorum()
        return self.raft.other_keys.pop(key, None)

    async def replace_key(self, key, revision, value):
        if key != LEADER_KEY:
            return await self._execute(lambda: self.raft.other_keys.setdefault(key, value))

        def replace():
            if is_current := revision == self.raft.revision:
                self.raft.leader_key, self.raft.revision = value, revision + 1
                self._cluster.leader = value
                self._cluster.report_event(f"{value} takes the leader key")
            return is_current

        return await self._execute(replace)

    async def has_member(self, peer_url):
        return self._find_peer(peer_url).name in self.raft.identities

    async def remove_member(self, peer_url):
        name = self._find_peer(peer_url).name
        await self._execute(lambda: self.raft.identities.pop(name, None))
        self._cluster.report_event(f"{self._member.name} removes {name} from etcd")

    async def replace_member(self, peer_url):
        name = self._find_peer(peer_url).name
        await self.remove_member(peer_url)
        identity = next(self._cluster.numbers)
        await self._execute(lambda: self.raft.identities.setdefault(name, identity))

    async def yield_leadership(self, peer_url):
        peer, raft = self._find_peer(peer_url), self.raft
        is_leader = raft.find_raft_leader() is self._member
        if is_leader and peer in raft.list_voters() and self._member.can_reach(peer, "etcd"):
            raft.raft_leader = peer

    def _find_peer(self, peer_url):
        return next(m for m in self._cluster.members.values() if get_peer_url(m) == peer_url)

    def _end_session(self):
        self.raft = self.identity = None
        self.status = EtcdStatus(str(next(self._cluster.numbers)))

    def _get_exit_code(self):
        return None if self.identity in self.raft.identities.values() else 0

    def _start_server(self):
        if token := self.status.bootstrap_token:
            raft, identities = self._cluster.bootstraps.setdefault(
                token, (raft := RaftCluster(self._cluster), dict(raft.identities))
            )
        else:
            peers = [p for p in self._member.list_peers() if self._member.can_reach(p, "etcd")]
            names = self._cluster.members.keys() - set(self.status.removed_names)
            rafts = [peer.etcd.raft for peer in peers if peer.etcd.raft and peer.name in names]
            if not rafts or rafts[0].identities.keys() != names | {self._member.name}:
                raise MemberError("cannot fetch the cluster's members")
            raft, identities = rafts[0], rafts[0].identities
        identity = identities[self._member.name]
        assert identity not in raft.started_identities, "an etcd identity lost its log"
        raft.started_identities.add(identity)
        self.raft, self.identity = raft, identity

    def _check_quorum(self):
        leader = self.raft and self._get_exit_code() is None and self.raft.find_raft_leader()
        if not (leader and (leader is self._member or self._member.can_reach(leader, "etcd"))):
            raise MemberError("no quorum")

    async def _execute(self, operation):
        await self._cluster.sleep_randomly()
        self._check_quorum()
        result = operation()
        await self._cluster.sleep_randomly()
        return result
