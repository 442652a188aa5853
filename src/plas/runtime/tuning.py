"""Settings of the interpreter for processes that handle thousands of calls a second."""

import msgspec

from plas.runtime.garbage_collection import configure_garbage_collector, retain_free_heap
from plas.runtime.huge_pages import start_heap_collapse


def tune_interpreter() -> None:
    """Call this once the process has started up."""
    specialize_field_stores()
    configure_garbage_collector()
    retain_free_heap()
    start_heap_collapse()


def specialize_field_stores(struct_type: type[msgspec.Struct] = msgspec.Struct) -> None:
    """Give `object.__setattr__` to the mutable structs of plas that have `gc=False`.

    msgspec's own method only adds tracking by the collector, which those structs lack, but it keeps
    CPython from storing to a slot directly. msgspec overrides a `__setattr__` in the class body.
    Base classes keep the method, because a subclass can be frozen.
    """
    if subclasses := struct_type.__subclasses__():
        for subclass in subclasses:
            specialize_field_stores(subclass)
    elif struct_type.__module__.startswith("plas."):
        config = struct_type.__struct_config__
        if not (config.gc or config.frozen):
            for name in ("__setattr__", "__delattr__"):
                setattr(struct_type, name, getattr(object, name))
