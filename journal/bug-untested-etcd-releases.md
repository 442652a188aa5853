# Members accepted releases of etcd that had never run

**Found by** a model, testing 0.3.0.

**Symptom.** None seen. The documentation allowed etcd 3.5 or later, and the command line had a branch for 3.6 and 3.7.

**Cause.** Neither Debian, up to `experimental`, nor conda-forge has those releases, so that branch came from reading the
upgrade guides. Members also rely on details such as etcd's JSON gateway and its use of `HTTPS_PROXY`.

**Fix.** A member starts only with 3.4 or 3.5, and the branch is gone.

**Cost.** A machine with a later etcd needs 3.5 first on `PATH`. etcd keeps no data, so nothing is migrated.

**Test.** `tests/store/test_etcd_version.py`.
