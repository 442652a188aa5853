"""Generates a request for each value of each field, at any depth, of an SDK's request type."""

import collections.abc
import types
import typing
from functools import cache
from typing import Literal, get_args, get_origin

from typing_extensions import get_type_hints, is_typeddict

SCALAR_SAMPLES = {
    str: ['{"a":1}', "http://b"],  # Some strings must be tool arguments, or a URL.
    bool: [True, False],
    int: [1024, 2048],
    float: [0.25, 0.5],
}
_SEQUENCE_TYPES = (list, collections.abc.Iterable, collections.abc.Sequence)


def iterate_fields(object_type, embed, is_accepted, is_exempt, path=(), ancestors=()):
    """Yield the path of each field without nested fields, and requests that differ only in it.

    `embed` builds a request around a value of `object_type`. The fields of a value are skipped
    unless `is_accepted` holds for its request. So is each path for which `is_exempt` holds.
    """
    base = build_minimal_value(object_type)
    if object_type in ancestors or not is_accepted(embed(base)):
        return
    tag = base.get("type") or base.get("role")
    path = (*path[:-1], f"{path[-1]}<{tag}>") if tag and path else path
    for name, (field_type, is_required) in _get_fields(object_type).items():
        if name in ("type", "role") or is_exempt(".".join((*path, name))):
            continue

        def embed_field(value, name=name):
            return embed(base | {name: value})

        samples = []
        for member_type, wrap in _list_members(field_type):
            if is_typeddict(member_type):
                yield from iterate_fields(
                    member_type,
                    lambda value, wrap=wrap, embed_field=embed_field: embed_field(wrap(value)),
                    is_accepted,
                    is_exempt,
                    (*path, name),
                    (*ancestors, object_type),
                )
            else:
                samples += map(wrap, _list_samples(member_type))
        requests = [*map(embed_field, samples), *([] if is_required else [embed(base)])]
        if samples and len(requests) > 1:
            yield ".".join((*path, name)), requests


def build_minimal_value(value_type):
    member_type, wrap = _list_members(value_type)[0]
    if not is_typeddict(member_type):
        return wrap(_list_samples(member_type)[0])
    fields = _get_fields(member_type).items()
    return wrap(
        {
            name: build_minimal_value(field_type)
            for name, (field_type, is_required) in fields
            if is_required or name == "type" or (name == "content" and "role" in dict(fields))
        }
    )


@cache
def _get_fields(object_type):
    """Return each field's type, and whether it is required."""
    annotations = get_type_hints(object_type, include_extras=True)
    return {
        name: (field_type, "Required[" in str(annotations[name]).partition("[")[0] + "[")
        for name, field_type in get_type_hints(object_type).items()
    }


def _list_members(value_type, wrap=lambda value: value):
    """Return each alternative's innermost type, and a function that puts it in its lists."""
    origin, arguments = get_origin(value_type), get_args(value_type)
    if origin in (typing.Union, types.UnionType):
        return [member for argument in arguments for member in _list_members(argument, wrap)]
    if origin in _SEQUENCE_TYPES:
        return _list_members(arguments[0], lambda value: wrap([value]))
    is_response_model = hasattr(value_type, "model_fields")  # A request type mirrors each one.
    return [] if value_type is type(None) or is_response_model else [(value_type, wrap)]


def _list_samples(value_type):
    if get_origin(value_type) is Literal:
        return list(get_args(value_type))
    if value_type in (object, typing.Any) or get_origin(value_type) is dict:
        return [{"type": "function", "name": name} for name in SCALAR_SAMPLES[str]]
    return SCALAR_SAMPLES.get(value_type, [])
