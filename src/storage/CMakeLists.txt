snapshard_add_library(storage rpc txn external::absl)
target_link_libraries(storage PRIVATE external::rocksdb)
