import gc

import msgspec
import pytest

from plas.runtime.tuning import specialize_field_stores


def define_struct(base, **options):
    return msgspec.defstruct(
        "Item", [("value", object)], bases=(base,), module="plas.test", **options
    )


def test_only_untracked_and_mutable_structs_get_direct_stores():
    base = define_struct(msgspec.Struct)
    untracked = define_struct(base, gc=False)
    tracked = define_struct(base)
    frozen = define_struct(define_struct(base, gc=False), frozen=True)
    specialize_field_stores(base)
    assert vars(untracked)["__setattr__"] is object.__setattr__
    for struct_type in (untracked, tracked):
        item = struct_type(0)
        item.value = []
        assert item == struct_type([])
        assert gc.is_tracked(item) == (struct_type is tracked)
    with pytest.raises(AttributeError):
        frozen(0).value = 1
