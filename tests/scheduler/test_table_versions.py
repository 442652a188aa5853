"""A shard admits no call under an earlier model table than that of the call's gateway."""

from plas.protocol import calls
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.moves import Redirect


def test_shard_asks_for_a_resend_until_it_has_the_table_of_the_gateway(harness):
    def apply_table(version, aliases):
        model = ModelEntry(harness.host.spec.model, aliases, accepts_any_name=False)
        harness.shard.apply_model_table(ModelTable(version, (model,)), harness.now)

    apply_table(1, ())
    assert harness.submit("c0", model_name="added", table_version=1)[0].code == "model_not_found"
    assert isinstance(harness.submit("c0", model_name="added", table_version=2)[0], Redirect)
    apply_table(2, ("added",))
    for call_id, version in (("c0", 2), ("c1", 1)):
        [reply] = harness.submit(call_id, model_name="added", table_version=version)
        assert isinstance(reply, calls.CallState)
