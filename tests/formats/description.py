"""Describes every format that two processes, or two releases, exchange: one entry per field."""

import importlib
import pkgutil
import re
import struct
from collections.abc import Iterator
from enum import Enum
from hashlib import blake2b
from pathlib import Path

import msgspec
from msgspec import inspect

import plas
from plas.deploy.data_directory import DIRECTORY_MIGRATIONS

SOURCE_DIRECTORY = Path(plas.__file__).parent
UNIONS = (
    "protocol.wire.ToScheduler",
    "protocol.wire.FromScheduler",
    "store.sqlite.messages.ToStore",
    "store.sqlite.messages.FromStore",
)
SCANNED_PACKAGES = ("gateway", "policy", "protocol", "scheduler", "store")
"""Each of their array-like structs is a format, because only a format needs that encoding."""
OTHER_STRUCTS = (
    "deploy.data_directory.CellBackup",
    "deploy.data_directory.Identity",
    "deploy.member.database.Promotion",
    "deploy.member.status.MemberStatus",
    "policy.load_monitor.SavedState",
    "protocol.chat.AnswerDetails",
    "protocol.chat.ChatMessage",
    "protocol.token_data.TokenData",
    "protocol.translation.TranslatedMessage",
    "scheduler.server.position_file.PositionRecord",
)
"""The formats with named fields that no other format contains, except as opaque bytes."""
LOCAL_MODULES = (
    "plas.gateway.http.connection",
    "plas.gateway.legacy.translations",
    "plas.scheduler.state.trace_records",
)
"""Their formats are the kernel's or go only to a child process of the same release, or their
structs are never encoded by position."""


def describe_formats() -> dict[str, str]:
    """Return the description of each struct, field, alternative of a union, and SQL file."""
    describer = _Describer()
    describer.entries["deploy.DIRECTORY_MIGRATIONS"] = str(len(DIRECTORY_MIGRATIONS))
    for path in (*UNIONS, *OTHER_STRUCTS):
        module_name, _, name = f"plas.{path}".rpartition(".")
        info = inspect.type_info(getattr(importlib.import_module(module_name), name))
        if isinstance(info, inspect.StructType):
            describer.describe_type(info, "")
        else:
            describer.add_entry(_build_key(module_name, name), info)
    for module in _iterate_modules():
        for name, value in vars(module).items():
            if isinstance(value, struct.Struct):
                describer.entries[_build_key(module.__name__, name)] = value.format
            elif (
                isinstance(value, msgspec.StructMeta)
                and value.__module__ == module.__name__
                and value.__struct_config__.array_like
            ):
                describer.describe_type(inspect.type_info(value), "")
    return dict(sorted((describer.entries | dict(_describe_sql())).items()))


def _iterate_modules():
    for package in SCANNED_PACKAGES:
        for info in pkgutil.walk_packages([str(SOURCE_DIRECTORY / package)], f"plas.{package}."):
            if info.name not in LOCAL_MODULES:
                yield importlib.import_module(info.name)


def _describe_sql() -> Iterator[tuple[str, str]]:
    def hash_code(*paths: Path) -> str:
        code = re.sub(r"--.*|\s+", "", "\n".join(path.read_text() for path in paths))
        return blake2b(code.encode(), digest_size=8).hexdigest()

    for path in (SOURCE_DIRECTORY / "store" / "migrations").glob("*/*.sql"):
        yield f"migration.{path.parent.name}.{path.name[:4]}", hash_code(path)
    for path in (SOURCE_DIRECTORY / "store" / "postgres").glob("*.sql"):
        yield f"routines.{path.stem}", hash_code(path)
        pattern = r"CREATE PROCEDURE (\w+)\((.*?)\)\s+LANGUAGE"
        for name, parameters in re.findall(pattern, path.read_text(), re.DOTALL):
            yield f"procedure.{name}", " ".join(parameters.split())


def _build_key(module_name: str, name: str) -> str:
    """A move within a package changes no key. `multiplex` repeats a name of `protocol`."""
    parts = module_name.split(".")
    return f"{parts[-1] if parts[-1] == 'multiplex' else parts[1]}.{name}"


class _Describer:
    """An alternative that can be added by itself has its own entry, whose key has a `|`."""

    def __init__(self) -> None:
        self.entries: dict[str, str] = {}
        self._classes: dict[str, type] = {}

    def add_entry(self, key: str, info: inspect.Type, prefix: str = "", suffix: str = "") -> None:
        self.entries[key] = f"{prefix}{self.describe_type(info, key)}{suffix}"

    def describe_type(self, info: inspect.Type, key: str) -> str:
        def describe(*items: inspect.Type) -> str:
            return ", ".join(self.describe_type(item, key) for item in items)

        match info:
            case inspect.StructType():
                return self._describe_struct(info)
            case inspect.UnionType(types):
                tagged = [item for item in types if getattr(item, "tag", None)]
                names = sorted(describe(item) for item in types if item not in tagged)
                if len(tagged) > 1:
                    return " | ".join([self._add_alternatives(key, map(describe, tagged)), *names])
                return " | ".join([*map(describe, tagged), *names])
            case inspect.LiteralType(values):
                return self._add_alternatives(key, map(repr, values))
            case inspect.EnumType(cls):
                return self._add_alternatives(key, (repr(item.value) for item in cls))
            case inspect.CollectionType(item_type):
                return f"list[{describe(item_type)}]"
            case inspect.TupleType(item_types):
                return f"tuple[{describe(*item_types)}]"
            case inspect.NamedTupleType(_, fields):
                return f"tuple[{describe(*(field.type for field in fields))}]"
            case inspect.DictType(key_type, value_type):
                return f"dict[{describe(key_type, value_type)}]"
            case inspect.Metadata(inner_type):
                return describe(inner_type)
        return type(info).__name__.removesuffix("Type").lower()

    def _add_alternatives(self, key: str, names) -> str:
        self.entries |= {f"{key}|{name}": "" for name in names}
        return "union"

    def _describe_struct(self, info: inspect.StructType) -> str:
        cls = getattr(info.cls, "__origin__", info.cls)
        key = _build_key(cls.__module__, cls.__name__)
        if key not in self._classes:
            self._classes[key] = cls
            info = inspect.type_info(cls)
            self.entries[key] = (
                ("array" if info.array_like else "map")
                + (f", tag {info.tag}" if info.tag else "")
                + ", closed" * info.forbid_unknown_fields
            )
            for index, field in enumerate(info.fields):
                name = f"{index:02}" if info.array_like else field.encode_name
                prefix = f"{field.name}: " if info.array_like else ""
                self.add_entry(f"{key}.{name}", field.type, prefix, _describe_default(field))
        assert self._classes[key] is cls, f"two formats have the name {key}"
        return key


def _describe_default(field: inspect.Field) -> str:
    if field.required:
        return ""
    value = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    if isinstance(value, msgspec.Struct):
        return f" = {type(value).__name__}()"
    return f" = {value.value if isinstance(value, Enum) else value!r}"
