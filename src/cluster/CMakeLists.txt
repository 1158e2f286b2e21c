snapshard_add_library(cluster replication rpc storage txn external::absl external::boost_json)
