# A call that waited inside a server was never promoted

**Found by** a model, testing 0.5.0.

**Symptom.** With a threshold of 30 s, a short call had no token after 180 s on a server with free slots, while one program's
promoted prefills kept passing it.

**Cause.** The host returned only the requests beyond the server's slots. Any other kept the priority with which it was sent.

**Fix.** A stream without a token returns at the threshold, once a later request has had output. Any other overdue request
stays, and later ones get no better priority until it is seen to have run ([design](../server-promotion.md#inside-a-server)).

**Cost.** A promoted call can wait for the prefills that its server already holds.

**Tests.** tests/engine/test_server_promotion.py.
