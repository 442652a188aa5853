# Relaying previews without reading them

This continues [stream-time](stream-time.md), with the same traffic: 122 KB of history, and 300 tokens in 70 polls. A model took all figures.

## Design

- **The host sorts previews by gateway.** A dispatch names the connection and the request of the call's stream, and `Stream` replaces them. The shard forwards one byte string per server and gateway.
- **The gateway drops a replaced attempt's previews,** by the attempt's number in the request's latest `TextDelta`. That delta still passes through the shard's own checks.
- **Routes end with their generation,** because another owner numbers its connections differently. A call with several streams uses `Progress` reports instead.
- **Token counts stay encoded** until a call ends early. A stream's wait clock follows its reports of service, every 5 s, as that of an unstreamed call does.
- **A run's state is one record** in a buffer of its server, in place of twelve objects. The attempt's objects are updated when something reads them.
