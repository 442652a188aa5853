"""Resolves the model name of a request for one program."""

from collections.abc import Iterator
from itertools import chain, islice

from plas.protocol.call_keys import hash_id
from plas.protocol.calls import Submit
from plas.scheduler.core.submission import RequestError, iterate_records
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.pools.variants import Availability
from plas.scheduler.state.entities import ANY_ALIAS, OpenCall, Program
from plas.scheduler.state.records import CallRecord, CallSummary

MAX_ALIAS_COUNT = 64
"""Limits `ProgramRecord.alias_models`, which each log entry of the program repeats."""
NAME_SEARCH_DEPTH = 8
"""How many of a program's first calls to a retired model can tell the name of its successor."""


def select_pool(pools: ModelPools, program: Program, request: Submit) -> ModelPool:
    """Return the pool for a new call, or raise `RequestError`."""
    if (pool := _find_pool(pools, program, request)) is None:
        raise build_model_error(pools, request.model_name)
    if not (variants := pool.engines.variants):
        return pool
    name = _get_variant_name(program, request)
    if variants.get_availability(name) is Availability.UNLOADED:  # It can have moved.
        other = pools.resolve_name(name)
        if other and other.engines.variants.get_availability(name) > Availability.UNLOADED:
            return other
    return pool


def select_variant(pool: ModelPool, program: Program, request: Submit, now: float) -> str:
    """Return the variant of `pool` for a new call, or "". Raises `RequestError`."""
    if not (variants := pool.engines.variants):
        return ""
    if (name := _get_variant_name(program, request)) not in variants:
        return ""
    if not variants.is_expected(name, now):
        raise RequestError("model_not_found", f"no server lists the model {name!r} any more")
    return name


def select_follow_up_name(pools: ModelPools, program: Program, origin: CallSummary) -> str:
    """Return the name for a call without one that has a copy of the prompt of `origin`.

    It is an alias if possible, so that the call's own follow-ups outlast a retirement too.
    """
    if origin.variant or (pool := _find_follow_up_pool(pools, program, origin)) is None:
        return origin.variant or origin.model
    for name in filter(None, _iterate_names(program, origin)):
        if pools.resolve_name(name) is pool is _find_named_pool(pools, program, name):
            return name
    return pool.model


def build_model_error(pools: ModelPools, name: str) -> RequestError:
    problem = f"the model {name!r} does not exist" if name else "the request has no `model`"
    models = ", ".join(repr(pool.model) for pool in pools.list_served())
    return RequestError("model_not_found", f"{problem}; the fleet serves {models}")


def needs_binding(program: Program, name: str, model: str) -> bool:
    """Return whether `bind_alias` changes the program."""
    return bool(name) and name != model and _get_bound_model(program, name) != model


def bind_alias(program: Program, name: str, model: str) -> None:
    """Keep `model` for the alias `name`. Beyond the limit, the oldest binding ends."""
    if needs_binding(program, name, model):
        program.record.alias_models[name] = model
        if len(program.record.alias_models) > MAX_ALIAS_COUNT:
            del program.record.alias_models[next(iter(program.record.alias_models))]


def check_repeated_call(
    pools: ModelPools, program: Program, request: Submit, call: OpenCall | CallSummary
) -> ModelPool | None:
    """Raise `RequestError` if `request` asks another model than the one that has run `call`.

    Return the pool of both, unless a rollout has changed what the request's name selects.
    """
    known = call.record if isinstance(call, OpenCall) else call
    name, pool = request.model_name, pools.get_served(known.model)
    variant = name if pool is not None and name in pool.engines.variants else ""
    # Earlier releases stored no `request_hash`, and answered every variant with its model.
    has_other_name = (
        name and known.request_hash is not None and hash_id(name) != known.model_name_hash
    )
    if pool is not None and has_other_name and variant != known.variant:
        raise _build_reuse_error(request, known.variant or pool.model)
    if not name or pool is None or _get_bound_model(program, name) in (pool.model, known.model):
        return None
    selected = _find_pool(pools, program, request)
    if selected is None or selected is pool:
        return selected
    if hash_id(name) == known.model_name_hash:  # A retirement has bound the alias again.
        return None
    raise _build_reuse_error(request, pool.model)


def check_only_model(pools: ModelPools, program: Program, name: str) -> None:
    """Raise `RequestError` unless `name` is empty or selects the model of all calls of `program`.

    Releases 0.3.0 and 0.4.0 limited a finish or a deletion to the calls of the named model.
    """
    if not name:
        return
    models = {model or pools.first.model for model in program.members}
    selected_models = {name}
    if pools.get_served(name) is None:
        if (bound_model := _get_bound_model(program, name)) is not None:
            selected_models.add(bound_model or pools.first.model)
        elif name not in models and (pool := pools.resolve_name(name)):
            selected_models.add(pool.model)
    if models.isdisjoint(selected_models):
        message = f"program {program.program_id!r} has no call for the model {name!r}"
        raise RequestError("program_not_found", message)
    if other_models := sorted(models - selected_models):
        raise RequestError(
            "model_required",
            f"program {program.program_id!r} also has calls in the models {other_models}; omit "
            "the query parameter `model` to finish or delete the whole program",
        )


def _build_reuse_error(request: Submit, model: str) -> RequestError:
    message = f"call {request.call_id!r} was already submitted to the model {model!r}"
    return RequestError("call_id_reused", message)


def _get_variant_name(program: Program, request: Submit) -> str:
    origin = None if request.model_name else _find_origin(program, request)
    return origin.variant if origin else request.model_name


def _get_bound_model(program: Program, name: str) -> str | None:
    return program.record.alias_models.get(name, program.record.alias_models.get(ANY_ALIAS))


def _find_pool(pools: ModelPools, program: Program, request: Submit) -> ModelPool | None:
    if request.model_name:
        return _find_named_pool(pools, program, request.model_name)
    if len(program.members) == 1 and (pool := pools.get_served(next(iter(program.members)))):
        return pool
    if (origin := _find_origin(program, request)) is None:
        return pools.resolve_name("")
    return _find_follow_up_pool(pools, program, origin)


def _find_follow_up_pool(
    pools: ModelPools, program: Program, origin: CallRecord | CallSummary
) -> ModelPool | None:
    names = _iterate_names(program, origin)
    successors = (_find_named_pool(pools, program, name) for name in names)
    return pools.get_served(origin.model) or next(filter(None, successors), None)


def _find_named_pool(pools: ModelPools, program: Program, name: str) -> ModelPool | None:
    # A model's own name always selects it.
    if name and (pool := pools.get_served(name)):
        return pool
    bound_model = _get_bound_model(program, name)
    pool = None if bound_model is None else pools.get_served(bound_model)
    return pool or pools.resolve_name(name)


def _find_origin(program: Program, request: Submit) -> CallRecord | CallSummary | None:
    """Return the call's parent or dependency, or else a first call of its program's first model."""
    dependency_ids = filter(None, (request.parent, *request.depends_on))
    first_calls = _iterate_calls(program, next(iter(program.members), ""))
    return next(chain(iterate_records(program, dependency_ids), first_calls), None)


def _iterate_calls(program: Program, model: str) -> Iterator[CallRecord | CallSummary]:
    records = iterate_records(program, chain(program.history, program.open_calls))
    return (record for record in records if record.model in ("", model))


def _iterate_names(program: Program, origin: CallRecord | CallSummary) -> Iterator[str]:
    """Yield the names under which a call without one can continue `origin`.

    They exclude those of the program's calls to other models, such as side calls.
    """
    if origin.variant:
        yield origin.variant
        return
    for call in chain([origin], islice(_iterate_calls(program, origin.model), NAME_SEARCH_DEPTH)):
        for name in program.record.alias_models:
            if hash_id(name) == call.model_name_hash:
                yield name
    yield from (
        name for name, model in program.record.alias_models.items() if model in ("", origin.model)
    )
    yield origin.model
    if origin.request_hash is None:  # Release 0.3.0 stored no `model_name_hash`.
        yield from program.record.alias_models
    yield ""
