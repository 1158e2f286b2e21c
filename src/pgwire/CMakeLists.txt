snapshard_add_library(pgwire common)
