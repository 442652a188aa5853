# A half-open connection to a server kept its call for 600 s

**Found by** a model, testing the code for 0.4.0.

**Symptom.** After a TCP reset that reached only the server, calls stayed `running` until their token timeout of 600 s,
or longer if they were unstreamed.

**Cause.** The adapter sends nothing while it waits for a response, so its kernel never learned that the peer had gone.
The server itself was healthy, and passed every probe on other connections.

**Fix.** Connections to servers use TCP keepalive. The first probe, after 10 s of silence, gets a reset. Unanswered probes
end a connection after 130 s, which exceeds the stall timeout of a cell's only server.

**Cost.** One packet per 10 s and silent request.

**Test.** tests/engine/test_connection.py checks the socket's options, since a one-sided reset needs privileges.
