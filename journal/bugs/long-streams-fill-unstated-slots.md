# Long streams took every slot of vLLM, and of small servers

**Found by** a model, testing 0.5.0.

**Symptom.** Without `--server-concurrency`, 16 long streams filled a vLLM server, and a call of 5 tokens got no token within
the published bound. The bound rose only afterwards.

**Cause.** Only a stated limit of at least 8 slots had a reserve, and vLLM states none. Many tenants with few streams each could
take the whole reserve. A host reported that it was blocked only once every stream had output.

**Fix.** Probes [measure vLLM's slots](../server-promotion.md#slots-that-vllm-does-not-state) before long streams take them. The
reserve applies from 4 slots, and the last of several reserved slots takes no long stream. The bound rises as soon as a host has
enough long streams to fill the other slots.

**Cost.** See the [measurements](../server-promotion.md#cost). One tenant's long streams get 3 of 4 slots.

**Tests.** tests/engine/test_slot_probe.py and test_reserved_slots.py.
