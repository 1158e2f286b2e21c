snapshard_add_library(routing rpc)
