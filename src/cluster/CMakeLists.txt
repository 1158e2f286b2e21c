snapshard_add_library(cluster rpc external::absl external::boost_json)
