# The list of media hosts could not be set during the upgrade that needs it

Found by a model, testing the refusal of media URLs before 0.6.0.

**Symptom.** From the first new gateway on, calls with a media URL got 400, and 0.5.0 nodes exited if the shared file had
`auth.allowed_media_hosts`. `plas up` wrote that key even if it was empty, so no command of 0.5.0 worked on its directory.

**Fix.** `PLAS_ALLOWED_MEDIA_HOSTS` adds to the list, and 0.5.0 ignores it. The chart uses that variable. `plas up` omits empty
lists. Refusing URLs only after the finalization would have needed no variable, but leaves a fleet open until then.

**Tests.** tests/gateway/test_media_urls.py, tests/operations/test_chart.py.
