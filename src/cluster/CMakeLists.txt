snapshard_add_library(cluster rpc external::absl_time external::boost_json)
