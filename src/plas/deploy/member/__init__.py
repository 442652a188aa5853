"""One member of the replicated store: PostgreSQL, Patroni and etcd under a supervisor."""
