snapshard_add_library(manager replication storage txn)
