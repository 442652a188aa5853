# A tenant's media URL reached the operator's network

**Found by.** A model, testing 0.5.0.

**Symptom.** vLLM fetched any `image_url`, also for a token count, and its errors told an image, another file
and a closed port apart.

**Cause.** Content parts were forwarded unchecked.

**Fix.** With API keys, `PromptEncoder.build_submit`, which every route passes, accepts only inline data and HTTP URLs on
`auth.allowed_media_hosts`. It goes by a part's fields, because vLLM ignores the `type` of a part with a `uuid`. One strict
pattern reads the host, since URL parsers disagree on `\` and `@`. Local paths are rejected too: SGLang opens them.
A gateway parses only new messages, so the engine host checks the whole prompt again: its history can precede the setting.

**Cost.** A fleet whose clients send URLs must list their hosts, or even admitted calls fail. A server can still follow an allowed host's redirect.

**Test.** tests/gateway/test_media_urls.py, tests/engine/test_reload.py.
