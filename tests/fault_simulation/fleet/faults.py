"""The faults of a simulated fleet. Each ends by itself."""

import signal

MAX_DURATION_S = 8.0
ROLES = ("scheduler", "gateway", "engine", "store")


class Faults:
    KINDS = (
        *(f"{action}:{role}" for action in ("kill", "pause") for role in ROLES),
        "terminate:scheduler",
        "terminate:gateway",
        "kill:scheduler",
        "slow_disk:store",
        "partition:",
        "reset_connection:",
        "kill_all:",
        "interrupt_resize:",
    )
    """Each is an action and the role of its target."""

    def __init__(self, deployment):
        self._deployment, self._simulation = deployment, deployment.simulation
        self._rng = self._simulation.create_rng("faults", self._simulation.now)

    def inject_fault(self, kind):
        action, _, role = kind.partition(":")
        targets = [self._rng.choice(self._deployment.list_processes(role))] if role else []
        getattr(self, f"_{action}")(self._rng.uniform(0.1, MAX_DURATION_S), *targets)

    def _call_later(self, delay_s, callback, *arguments):
        self._simulation.call_at(self._simulation.now + delay_s, callback, *arguments)

    def _kill(self, duration_s, process):
        self._deployment.restart_process(process.name, self._rng.choice([0.1, duration_s]))

    def _pause(self, duration_s, process):
        process.pause(duration_s)

    def _terminate(self, duration_s, process):
        def restart_process():
            if self._deployment.processes.get(process.name) is process:
                self._deployment.restart_process(process.name)

        process.send_signal(signal.SIGTERM)
        self._call_later(duration_s, restart_process)

    def _slow_disk(self, duration_s, process):
        process.disk_latency_s = self._rng.choice([0.2, 0.5])
        usual_latency_s = self._simulation.disk_latency_s
        self._call_later(2 * duration_s, setattr, process, "disk_latency_s", usual_latency_s)

    def _partition(self, duration_s):
        rng, blocked = self._rng, self._simulation.sockets.blocked
        names = [*self._deployment.processes, "clients", "resize"]
        side = rng.sample(names, rng.randint(1, len(names) - 1))
        pairs = {(inside, outside) for inside in side for outside in names if outside not in side}
        if rng.random() < 0.5:
            pairs |= {(outside, inside) for inside, outside in pairs}
        blocked |= pairs
        self._call_later(duration_s, blocked.difference_update, pairs)

    def _reset_connection(self, _duration_s):
        names = self._rng.sample(list(self._deployment.processes), 3)
        for transport in list(self._simulation.sockets.transports):
            if transport.process.name in names and transport.peer.process.name in names:
                transport.reset()

    def _kill_all(self, _duration_s):
        for name in self._deployment.processes:
            self._deployment.restart_process(name, self._rng.uniform(0.1, 2))

    def _interrupt_resize(self, _duration_s):
        if self._deployment.resize_process is not None:
            self._deployment.resize_process.kill()
