snapshard_add_library(rpc net)
