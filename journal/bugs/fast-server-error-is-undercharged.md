# The work before an error of a fast server was undercharged

**Found by** a model, checking mock servers' logs against the code for 0.4.0.

**Symptom.** After status 500, a program's `service_us` was 1% below the server's work (P3). With a server that failed a
prompt of 30,000 tokens after 0.2 s, it was 31% below.

**Cause.** Such a request was charged its duration times the server's estimated speed. Service counts work, and an
unmeasured server, or one with a fast prefill, does more in that time.

**Fix.** The request is also charged the part of its prompt that a server with 100 times the default speed could prefill.
A context overflow is not, because it precedes the prefill.

**Cost.** A rejection that takes longer than a step can cost a whole uncached prompt. Priority and `/v1/usage` omit that.
52 replies of 429, after 50 ms each, raised one program's `service_us` from 3.3 s to 204 s.

**Test.** `test_failed_request_is_charged_the_work_of_a_server_that_is_faster_than_estimated` (tests/engine/test_answers.py).
