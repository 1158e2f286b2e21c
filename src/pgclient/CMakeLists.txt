snapshard_add_library(pgclient pgwire rpc)
