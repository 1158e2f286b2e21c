snapshard_add_library(cluster rpc txn external::absl external::boost_json)
