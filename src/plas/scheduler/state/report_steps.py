"""Divides a frame whose results would start or cancel too many dependent calls in one event."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from plas.protocol.engines import Finished, HostReport, Progress, Snapshot
from plas.protocol.held_results import describe_held_result
from plas.scheduler.state.entities import Attempt

MAX_DEPENDENTS_PER_STEP = 1024


def split_reports(
    reports: list[HostReport], attempts: Mapping[int, Attempt]
) -> tuple[list[HostReport], list[HostReport]]:
    """Return the reports for this event, and those for later ones."""
    if not (reports and type(snapshot := reports[0]) is Snapshot):
        end = _find_step_end(reports, attempts)
        return reports[:end], reports[end:]
    end = _find_step_end(snapshot.attempts, attempts)
    listed: list[Progress | Finished] = snapshot.attempts[:end]
    results: list[HostReport] = []
    for report in snapshot.attempts[end:]:
        if type(report) is Finished:
            results.append(report)
        listed.append(describe_held_result(report) if type(report) is Finished else report)
    return [replace(snapshot, attempts=listed), *reports[1:]], results


def _find_step_end(reports: Sequence[HostReport], attempts: Mapping[int, Attempt]) -> int:
    """A failure can reach every open call of a program, through the dependents of dependents."""
    dependent_count = 0
    for index, report in enumerate(reports):
        attempt = attempts.get(report.attempt_id) if type(report) is Finished else None
        if attempt is not None and attempt.call is not None and attempt.call.dependents:
            dependent_count += len(attempt.program.open_calls)
            if index and dependent_count > MAX_DEPENDENTS_PER_STEP:
                return index
    return len(reports)
