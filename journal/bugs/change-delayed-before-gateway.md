# A deletion that was delayed before the gateway overtook its resubmission

**Found by** a model, testing 0.5.0, which listed it as a limit.

**Symptom.** A deletion that waited in a socket, a proxy or the network could delete a program that its client had created
after the resubmission's 404.

**Cause.** A change was dated when the gateway read it.

**Fix.** It gets the [earliest date for which there is evidence](../late-changes.md#delays-before-the-gateway).

**Cost.** Two system calls per deletion, finish or cancellation.

**Test.** `test_change_is_dated_before_a_delay_on_its_way_to_the_gateway`.
