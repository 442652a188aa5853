"""Runs `kubectl` and `helm` in one namespace of the current kubeconfig's cluster."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

TIMEOUT_S = 900


class StepError(Exception):
    """A command has failed, or the fleet has not behaved as the manual says."""


def wait_until(condition: Callable[[], object], description: str) -> float:
    """Return the duration of the wait."""
    started_at = time.monotonic()
    while not condition():
        if time.monotonic() - started_at > TIMEOUT_S:
            raise StepError(f"timeout after {TIMEOUT_S} s until {description}")
        time.sleep(1)
    return time.monotonic() - started_at


def is_settled(pod: dict) -> bool:
    status = pod["status"]
    is_ready = any(container["ready"] for container in status.get("containerStatuses", ()))
    return "deletionTimestamp" not in pod["metadata"] and (
        is_ready or status["phase"] == "Succeeded"
    )


class Namespace:
    def __init__(self, name: str, log_directory: Path) -> None:
        self.name, self.log_directory = name, log_directory
        self._followers: dict[str, subprocess.Popen] = {}

    def run_command(self, program: str, *arguments: str, input_text: str = "") -> str:
        command = [program, f"--namespace={self.name}", *arguments]
        result = subprocess.run(command, input=input_text, capture_output=True, text=True)
        if result.returncode:
            output = result.stdout + result.stderr
            raise StepError(f"{' '.join(command)} exited with {result.returncode}:\n{output}")
        return result.stdout

    def run_kubectl(self, *arguments: str) -> str:
        return self.run_command("kubectl", *arguments)

    def apply_objects(self, objects: list[dict]) -> None:
        text = json.dumps({"apiVersion": "v1", "kind": "List", "items": objects})
        self.run_command("kubectl", "apply", "--filename=-", input_text=text)

    def list_objects(self, kinds: str) -> list[dict]:
        return json.loads(self.run_kubectl("get", kinds, "--output=json"))["items"]

    def evict_pod(self, name: str) -> bool:
        """Return False if the pod's disruption budget forbids it."""
        option = f"--raw=/api/v1/namespaces/{self.name}/pods/{name}/eviction"
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        try:
            self.run_command("kubectl", "create", option, "-f-", input_text=json.dumps(body))
        except StepError as error:
            if "TooManyRequests" not in str(error):
                raise
            return False
        return True

    def wait_for_rollouts(self) -> None:
        """Also wait for the end of the replaced pods, which `kubectl rollout status` does not."""

        def is_complete() -> bool:
            self.run_kubectl(
                "rollout", "status", "deployment,statefulset", f"--timeout={TIMEOUT_S}s"
            )
            return all(map(is_settled, self.list_objects("pod")))

        wait_until(is_complete, "every pod is ready or has completed")

    def follow_logs(self, *options: str) -> None:
        """Copy each new container's log to `log_directory`, because it is deleted with its pod."""
        for pod in self.list_objects("pod"):
            name = pod["metadata"]["name"]
            for status in pod["status"].get("containerStatuses", ()):
                stem = f"{name}.{pod['metadata']['uid'][:8]}.{status['restartCount']}"
                if stem not in self._followers and "waiting" not in status["state"]:
                    command = ["kubectl", f"--namespace={self.name}", "logs", "-f", name, *options]
                    with (self.log_directory / f"{stem}.log").open("w") as log:
                        self._followers[stem] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_followers(self) -> None:
        for process in self._followers.values():
            process.terminate()
            process.wait()
