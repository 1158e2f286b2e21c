snapshard_add_library(changelog rpc txn)
