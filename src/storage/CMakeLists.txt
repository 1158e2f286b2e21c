snapshard_add_library(storage rpc txn external::rocksdb external::absl)
