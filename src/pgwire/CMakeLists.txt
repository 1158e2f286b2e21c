snapshard_add_library(pgwire rpc external::absl)
